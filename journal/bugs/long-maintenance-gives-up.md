# A long `compact` gave up at its second fault

**Found by:** A model that read the client after one failure of
`a_cluster_on_s3_survives_losing_the_etcd_leader_and_then_every_host` under load. That failure was not traced, so this
is only its likely cause.

**Symptom:** `UNAVAILABLE` without a retry, when a second coordinator was lost.

**Cause:** `retry_timeout` counted from the first failure, including the time for which the next attempt worked.

**Fix:** An attempt of `compact` or `collect_garbage` that fails after 3 s or more restarts the timeout, at most three
times.

**Test:** `long_compaction_is_repeated_after_each_of_two_faults`.

**Cost:** Such a call can take three more attempts to fail.
