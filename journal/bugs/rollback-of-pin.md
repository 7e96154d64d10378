# A rollback of only a pin or a release was not detected

**Found by:** An independent model that tested the fixes of the catalog.

**Symptom:** The cluster started on a catalog that lacked an acknowledged `pin` or `release_lease`.

**Cause:** Only actions that are not idempotent, and revocations, [waited for evidence](rollback-of-last-write.md).

**Fix:** These two wait as well.

**Test:** `a_rollback_of_only_a_pin_is_detected`, `a_rollback_of_only_the_release_of_a_lease_is_detected`.

**Cost:** Each waits for one more catalog write and a directory sync. Renewals do not.
