# An erasure missed the files of a rolled-back history

**Found by:** An independent model that tested the catalog.

**Symptom:** After an accepted rollback, a photo was written again and erased, and its first pack remained.

**Cause:** That pack's upload had a revision that the restored catalog had not reached, so it looked like an open
upload.

**Fix:** The first node of a new history marks all workers and records sweeps of the store and the caches. In such a
cluster, a file is an orphan if its revision exceeds one that is read after the file was seen. A file between that
revision and the listing of uploads is ambiguous, and a second sweep decides it.

**Test:** `test_erasure_reaches_the_files_of_a_rolled_back_history`.

**Cost:** After a rollback, erasures wait for every worker of the restored map. A node that joined after the backup is
unknown until it starts.

**Rejected:** Waiting until no file is ambiguous, by reasoning: steady writes would block erasures forever.
