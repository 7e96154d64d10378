# The opening of a read ignored a long `retry_timeout`

**Found by:** An independent model that tested the clients.

**Symptom:** With `retry_timeout` above 60 s, a read still failed after an outage of 60 s.

**Cause:** The progress timeout bounded the opening with all its retries.

**Fix:** The larger of the two bounds it.

**Tests:** `open_is_retried_for_a_retry_timeout_above_the_progress_timeout`.

**Cost:** None.
