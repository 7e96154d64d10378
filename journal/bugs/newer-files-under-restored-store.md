# An erasure missed newer files after a restore of the whole cluster

**Found by:** An independent model that tested the operator's tools.

**Symptom:** A store's backup was copied back without deletion, as `rsync` does, and the catalog and the nodes were restored with it. An
erasure finished while a segment from after the backup had the row.

**Cause:** The copy also reverted the evidence of the catalog's history, so no rollback was seen. Only after a rollback did a file from a
revision that the catalog has not reached count as an orphan.

**Fix:** The first coordinator that starts on a store with the catalog's generation records a pending deletion, which blocks erasures
until the controller has swept the store as after a rollback.

**Test:** `test_erasure_reaches_newer_files_under_a_restored_backup_of_the_store`, `test_erasure_reaches_files_from_just_after_a_restored_backup`.

**Cost:** After each start of a cluster, erasures wait for the controller's first sweep, or for
[a search](unreadable-table-blocks-erasures-after-start.md) if a table is unreadable.
Concurrent writes can cause a second listing of the store.

**Wrong guess:** The first fix required a later generation in the store. The last 5 s of writes have none, and their files were missed.

**Rejected:** Deleting such files always. After an undetected restore of the catalog alone, that would prevent a return to the current
catalog. The store then lacks the restored catalog's generation, because each generation deletes the earlier ones.
