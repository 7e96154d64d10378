# An outage made a referenced object look changed

**Found.** Two models read the code, and a test then reproduced it: a write of a valid record was refused for good while
the bucket answered 503.

**Cause.** When the latest version differed, the errors of the other candidate versions were dropped.

**Fix.** A retryable error of a candidate is returned. `object_store` gives the same error for a delete marker and for a
server without versions, so one more `HEAD` request reads the status.

**Tests.** `test_outage_of_the_null_version_is_not_reported_as_a_change`,
`test_delete_marker_as_the_null_version_is_reported_as_a_change`.
