# An erasure missed noncurrent versions after a restore of the whole cluster

**Found by:** An independent model that tested storage.

**Symptom:** A versioned bucket was made equal to its backup, and the catalog and the nodes were restored with it. An erasure finished while
a pack from after the backup was readable by its version ID.

**Cause:** The later generation, which then [revealed such a restore](newer-files-under-restored-store.md), had become a noncurrent version
too. Also, the pending deletion neither started the sweep of versions nor waited for it.

**Fix:** The pending deletion needs no later generation, and stays until a sweep of versions has succeeded.

**Test:** `test_erasure_reaches_noncurrent_versions_from_after_a_restored_backup`.

**Cost:** None beyond that of the pending deletion, because the controller's first round sweeps the versions anyway.

**Wrong guess:** The first fix listed the versions of the generations. It missed the restore if that listing failed, or if no generation
had followed the writes.

**Rejected:** Deleting every noncurrent version from a revision that the catalog has not reached. After an undetected restore of the catalog
alone, that could delete the only copy of a file of the current catalog.
