# An erasure missed newer files after a restore of the whole cluster

**Found by:** An independent model that tested the operator's tools.

**Symptom:** A store's backup was copied back without deletion, as `rsync` does, and the catalog and the nodes were restored with it. An
erasure finished while a segment from after the backup had the row.

**Cause:** The copy also reverted the evidence of the catalog's history, so no rollback was seen. Only after a rollback did a file from a
revision that the catalog has not reached count as an orphan.

**Fix:** Such a store has both the catalog's generation and a later one. A lone node that starts on it records a pending deletion, which
blocks erasures until the controller has swept the store as after a rollback.

**Test:** `test_erasure_reaches_newer_files_under_a_restored_backup_of_the_store`.

**Cost:** A node that died while it replaced a generation causes one needless sweep.

**Rejected:** Deleting such files always. After an undetected restore of the catalog alone, that would prevent a return to the current
catalog. The store then lacks the restored catalog's generation, because each generation deletes the earlier ones.
