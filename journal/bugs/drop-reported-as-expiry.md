# A read that overlapped a drop got `SNAPSHOT_EXPIRED`

**Found by:** An independent model that tested the table core.

**Symptom:** The latest version was called "no longer retained".

**Cause:** The version guard did not distinguish a dropped table from a raised floor.

**Fix:** It returns `NOT_FOUND`.

**Test:** `a_read_that_overlaps_a_drop_does_not_report_an_expired_version`.
