# A read that stalled on a bucket did not name it

**Found by:** An independent model that tested reference columns.

**Symptom:** During an outage, a read failed after 60 s with "deadline has elapsed", and the state stayed healthy.

**Cause:** Before the read's timeout, the worker had sent only heartbeats and no error. No read of a referenced object
reached the state.

**Fix:** The client records a heartbeat as the cause of a stall. A read that is slow or fails makes its node probe that
bucket until it answers, and a failed probe is `store_unavailable`.

**Test:** `test_outage_of_a_referenced_bucket_is_named_by_reads_and_the_status`.

**Cost:** One HEAD request for an absent key after a slow read. An outage that no read meets is not reported.
