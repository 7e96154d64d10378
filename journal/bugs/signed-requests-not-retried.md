# Requests for versions and checksums were not retried

**Found by:** An independent model that tested erasures under faults.

**Symptom:** Under continuous S3 faults, one erasure stayed `deleting` for over 400 s.

**Cause:** The requests that `object_store` has no call for were sent once. One failure repeated a whole sweep of versions, or a whole
write of references.

**Fix:** They are retried for 10 s after a failed connection, throttling or a server error. All of them are idempotent.

**Test:** `test_throttled_request_for_a_checksum_does_not_repeat_the_write`. The run with the slow erasure was not repeated.

**Cost:** During an outage, such a request fails 10 s later.
