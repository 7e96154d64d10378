# A node started on a copy of the store

**Found by:** Two independent models that tested storage and the catalog.

**Symptom:** It acknowledged four tables that no other node could read.

**Cause:** A copy has the identity file of the original.

**Fix:** Before it joins, a node writes an empty object with a random name, which one of up to eight members must see.
If none answers, it asks again after joining, and before each upload until one does.

A node that no member confirms also needs the generation that the catalog records. After its writes, at most every 5 s, a
node adds an object with the next number and then records it. A restored catalog has a lower number, which passes.

**Test:** `copy_of_the_store_is_refused_while_another_node_runs`,
`node_that_started_unverified_on_a_copy_of_the_store_writes_nothing`,
`outdated_copy_of_the_store_is_refused_until_the_operator_accepts_it`.

**Cost:** A write and a deletion at each start, and 2 s if the members are silent. A few store requests and one catalog
write for each generation. A store that is restored from a backup must be accepted by creating one object.

**Limit:** A node that runs alone accepts a copy that lacks only the last 5 s of writes. Closing that would add a store
write and a catalog write to every commit. It also accepts a copy of a running store whose `files/` was copied before its
generations, which lacks the writes in between (`copy_with_the_last_generation_and_older_files_is_refused`).

**Wrong guess:** Generations were first rejected because a fresh copy passes them. That only shows that both checks are needed.
