# Beside a hung host, a restarted etcd member never voted again

**Found by:** An independent model's test of the runbooks, on real etcd hosts.

**Symptom:** With one host of five hung, a restarted member gave up its vote, and stayed an unstarted learner.

**Cause:** A joining etcd 3.5 asks every member for its version, without the timeout that its later source has. The kernel of a hung host accepts and
acknowledges that request, so no TCP timeout ends it.

**Fix:** Until its etcd serves, the host shuts down that process's connections to the hosts that do not answer it, provided that one does. Resuming with the
ticket instead would not help after a crash.

**Test:** `test_restarted_member_votes_again_beside_a_hung_host`.

**Cost:** It needs `pidfd_getfd`, like the [timeouts of peer connections](stale-etcd-peer-connections.md).
