# 17 versions that were leased repeatedly stopped all later collection

**Found by:** An independent model's test of the fixes of collection. It was their regression, and was never released.

**Symptom:** Garbage remained after 11 minutes, beside readers that took a new lease of their old versions every 20 s.

**Cause:** Only [16 versions with recent leases](../leased-versions.md) get a checkpoint, and these leases never became old.

**Fix:** A version that left retention over 10 minutes ago counts as leased for long.

**Test:** `versions_that_are_leased_repeatedly_hold_no_log`.

**Cost:** Three numbers for each table in the collector's memory.
