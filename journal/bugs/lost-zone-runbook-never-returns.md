# The runbook for a lost zone waited for that zone's etcd member

**Found by** an independent model's test of 0.3.0 with an etcd member in each zone. The runbook's own test used the embedded catalog.

**Symptom.** `status --wait-replicated` printed nothing and never returned. After `member remove` it still waited, for a rolling restart whose first step is that wait.

**Cause.** The page handled the member after the wait. And nodes probed every seed of their start, whether etcd still listed it or not.

**Fix.** The page handles the member first, and the command prints what it waits for. A seed is ignored once the member list has lacked it for 15 s. Ignoring it at once was rejected, because a member that restarts is removed
and added again, and the wait must cover that.

**Test.** `test_runbook_for_a_lost_zone_returns_once_its_etcd_member_is_removed`.

**Cost.** A host that dies between those two steps of its rejoin is no longer reported as a member that is down.
