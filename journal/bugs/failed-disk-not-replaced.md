# A worker with a read-only disk was neither reported nor replaced

**Found by:** An independent model that tested storage.

**Symptom:** The state was `healthy` while every write failed. Rebuilds were assigned to that worker and never ended,
and after its drain `--wait-replicated` never returned.

**Cause:** Only free space was measured. A reconciliation failed as a whole if an unlink did, and a drained worker that
did not answer counted as not yet admitted.

**Fix:** A worker writes and syncs an unnamed file every 5 s. A failure is the cause `disk_failed`. The worker then
receives no groups, and after the replacement delay it loses its own, as does one that answers no reconciliation.

**Test:** `running_worker_with_a_failed_disk_is_replaced`, `test_failed_disk_is_reported_and_its_drain_finishes`,
`test_rebuild_avoids_a_read_only_disk`.

**Cost:** One small fsync every 5 s on each worker.
