# An erasure missed the files of a rolled-back history

**Found by:** An independent model that tested the catalog.

**Symptom:** After an accepted rollback, a photo was written again and erased, and its first pack remained.

**Cause:** That pack's upload had a revision that the restored catalog had not reached, so it looked like an open
upload.

**Fix:** The first node of a new history marks all workers and records sweeps of the store and the caches. In such a
cluster, a file is an orphan if its revision exceeds one that is read after the file was seen. A file between that
revision and the listing of uploads is ambiguous, and a second sweep decides it.

The restored catalog also lacked the nodes that had joined since, so an erasure finished while one of them was stopped. Each
node keeps the file `known-disks`, with the nodes that may hold rows, and coordinators copy it to the store. At its first start in a new
history, a node marks all nodes in both. Only coordinators had it at first, so the loss of their directories brought the bug back.
That file also shows a cancelled drain, so a worker that was drained and emptied before the backup is no longer marked. A second
model had found that such a worker blocked erasures again.

**Test:** `test_erasure_reaches_the_files_of_a_rolled_back_history`, `test_erasure_waits_for_a_stopped_node_that_joined_after_the_backup`,
`test_fetch_worker_makes_an_erasure_wait_for_a_later_node`, `test_worker_that_was_removed_before_the_backup_blocks_no_erasure`.

**Cost:** After a rollback, erasures wait for all those nodes. Coordinators, search nodes and about 16 fetch workers have two more
watches; the other workers list only the placement map's. Each node writes its file when a node joins or leaves for good.

**Limit:** Without a store, a later node stays unknown until it, or a node that ran with it, starts with its data directory. No fix is
possible: nothing that the running cluster can read has a trace of it.

**Rejected:** Waiting until no file is ambiguous, by reasoning: steady writes would block erasures forever.
