# A drained worker hid `too_few_nodes`

**Found by:** An independent model that tested storage.

**Symptom:** The state was `degraded` while every upsert failed.

**Cause:** The count of writable workers included drained ones.

**Fix:** It omits them. `write_fault_tolerance` shows how many more workers can fail before writes do.

**Test:** `test_drained_worker_does_not_count_as_writable`.
