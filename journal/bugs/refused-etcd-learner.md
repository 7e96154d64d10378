# A learner that etcd refused corrupted the supervisor's membership

**Found by:** An independent model that tested the catalog and its deployment.

**Symptom:** A host started twice within a second. After a later power loss, the recovery either waited for ever with `no member
has a log`, or ignored the only log with an acknowledged takedown.

**Cause:** etcd derives a member ID from the peer URL and the current second, so the second start drew the ID that it had just
removed. etcd logs that addition and refuses it when it applies it. The supervisor's replay accepted it, and then ignored every
later learner.

**Fix:** The replay tracks the removed IDs, from the snapshot's `removed_members` and from each applied removal. Its rules were
compared with `ValidateConfigurationChange` of etcd 3.5 and 3.6.9. That showed one more difference, also fixed: etcd compares each
of a member's peer URLs, not the whole list.

**Test:** `etcd_recovers_from_a_power_loss_after_it_refused_a_removed_id`,
`an_id_that_was_removed_before_the_snapshot_is_not_added_again`.
