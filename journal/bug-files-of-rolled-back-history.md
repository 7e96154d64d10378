# An erasure missed the files of a rolled-back history

**Found by:** An independent model that tested the catalog.

**Symptom:** After an accepted rollback, a photo was written again and erased, and its first pack remained.

**Cause:** That pack's upload had a revision that the restored catalog had not reached, so it looked like an open
upload.

**Fix:** The first node of a new history marks all workers and records sweeps of the store and the caches. In such a
cluster, a file is an orphan if its revision exceeds one that is read after the file was seen. A file between that
revision and the listing of uploads is ambiguous, and a second sweep decides it.

The restored catalog also lacked the nodes that had joined since, so an erasure finished while one of them was stopped. Each
coordinator keeps the file `known-disks`, with the nodes that may hold rows. At its first start in a new history it marks them all.
That file also shows a cancelled drain, so a worker that was drained and emptied before the backup is no longer marked. A second
model had found that such a worker blocked erasures again.

**Test:** `test_erasure_reaches_the_files_of_a_rolled_back_history`, `test_erasure_waits_for_a_stopped_node_that_joined_after_the_backup`,
`test_worker_that_was_removed_before_the_backup_blocks_no_erasure`.

**Cost:** After a rollback, erasures wait for all those nodes. Each coordinator has two more watches, and writes its file when a
node joins or leaves for good.

**Limit:** A later node stays unknown until it, or a coordinator that ran with it, starts with its data directory. Nothing else
records it.

**Rejected:** Waiting until no file is ambiguous, by reasoning: steady writes would block erasures forever.
