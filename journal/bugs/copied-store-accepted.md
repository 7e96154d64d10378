# A node started on a copy of the store

**Found by:** Two independent models that tested storage and the catalog.

**Symptom:** It acknowledged four tables that no other node could read.

**Cause:** A copy has the identity file of the original.

**Fix:** Before it joins, a node writes an empty object with a random name, which one of up to eight members must see.
If none answers, it asks again after joining, and before each upload until one does.

A node that no member confirms also needs the generation that the catalog records. After its writes, at most every 5 s, a
node adds an object with the next number and then records it. A restored catalog has a lower number, which passes.

A generation says nothing about the files of a copy that was taken while the store was in use, which a third model showed. So
the catalog also records which copy is in use: its `--store` values, and the ctime, inode and birth time of its identity file, or
its `Last-Modified` in S3. A lone node on any other copy compares the listing with the live files and their lengths, before it
joins. A generation named `N-accept-loss.v1` accepts the loss, and the node replaces it at once, so that it covers no later copy.

**Test:** `copy_of_the_store_is_refused_while_another_node_runs`,
`node_that_started_unverified_on_a_copy_of_the_store_writes_nothing`,
`outdated_copy_of_the_store_is_refused_until_the_operator_accepts_it`, `copy_from_just_before_the_last_write_is_refused`,
`copy_with_the_last_generation_and_older_files_is_refused`, and `test_moved_store.py`.

**Cost:** A write and a deletion at each start, and 2 s if the members are silent. A few store requests and one catalog
write for each generation. A store that is restored from a backup must be accepted by creating one object.
After a move, each node that starts before the first one serves reads all pack lists and lists the store. That was not
measured on a large store. Other starts add one listing of the generations and one `HEAD`.

**Limit:** A snapshot of a volume at the same path counts as the store itself, and [needs another check](volume-snapshot-accepted.md).

**Rejected:** A comparison at every lone start. Its time grows with the store, and one lost file would stop a whole cluster.

**Wrong guess:** Generations were first rejected because a fresh copy passes them. That only shows that both checks are needed.
