# An erasure missed noncurrent versions after a restore of the whole cluster

**Found by:** An independent model that tested storage.

**Symptom:** A versioned bucket was made equal to its backup, and the catalog and the nodes were restored with it. An erasure finished while
a pack from after the backup was readable by its version ID.

**Cause:** The later generation, which [reveals such a restore](bug-newer-files-under-restored-store.md), had become a noncurrent version
too. Also, the pending deletion neither started the sweep of versions nor waited for it.

**Fix:** A lone node also lists the versions of the generations. The pending deletion stays until a sweep of versions has succeeded.

**Test:** `test_erasure_reaches_noncurrent_versions_from_after_a_restored_backup`.

**Cost:** Three S3 requests at a lone start, and about seven in a versioned bucket. After such a restore, each lone start causes one sweep
until the generation has reached the abandoned one.

**Limit:** The node reads one page of 1,000 versions, and only logs a warning if that fails, because a start needs no permission for
versions. Its next lone start tries again. Writes that no generation followed leave no evidence.

**Rejected:** Deleting every noncurrent version from a revision that the catalog has not reached. After an undetected restore of the catalog
alone, that could delete the only copy of a file of the current catalog.
