# Beside a silent host, the stop of etcd's leader was not clean

**Found by:** An independent model's test of the runbooks, on real etcd hosts.

**Symptom:** With one host of three powered off or hung, the leader's host took 15 s to stop, had no ticket, and then waited for the silent host for good.

**Cause:** etcd's transfer of the leadership timed out, and it then waited for the silent host's connections. The host killed it at the timeout, and requested a
ticket only after an exit by itself.

**Fix:** The host first transfers the leadership to a member that answers, and requests the ticket after a kill too. etcd syncs its log before each vote and
acknowledgment, so that disk is as current.

**Test:** `test_member_that_outlasts_its_stop_timeout_resumes_beside_a_hung_host`. It pauses etcd, because the original trigger depends on etcd's timing.

**Cost:** A stop waits up to 0.4 s for the other members' status.
