# A large create took the retention of a worker

**Found by:** An independent model that tested resource limits.

**Symptom:** A table of 30,000 rows had a retention of 3,600 s, and one of 100 rows the coordinator's 60 s.

**Cause:** The node that received the rows used its own setting.

**Fix:** A worker asks a coordinator.

**Test:** `test_large_create_has_the_retention_of_the_coordinator`.
