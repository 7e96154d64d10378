# The error of a source hid a commit

**Found by:** An independent model that tested the clients.

**Symptom:** A merge that had committed and lost its reply returned the `UNAVAILABLE` of its source.

**Cause:** An input error replaced every outcome.

**Fix:** Once an attempt has sent the commit marker, `COMMIT_UNKNOWN` is kept and quotes that error.

**Test:** `source_error_in_a_repeat_leaves_the_outcome_unknown`.
