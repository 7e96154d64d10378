# A node started on a copy of the store

**Found by:** Two independent models that tested storage and the catalog.

**Symptom:** It acknowledged four tables that no other node could read.

**Cause:** A copy has the identity file of the original.

**Fix:** Before it joins, a node writes an empty object with a random name, which one of up to eight members must see.
If none answers, it asks again after joining, and before each upload until one does.

**Test:** `copy_of_the_store_is_refused_while_another_node_runs`,
`node_that_started_unverified_on_a_copy_of_the_store_writes_nothing`.

**Cost:** A write and a deletion at each start, and 2 s if the members are silent. A node that runs alone cannot tell a
copy from the original.

**Rejected:** A generation number in the catalog, by reasoning: it would refuse a store that was restored after its
loss, and a fresh copy would pass and then make the original look outdated.
