# A rollback of only the last second was not detected

**Found by:** A model that reviewed the recorded limits. The first test below then reproduced it.

**Symptom:** A delete was acknowledged, the node was killed, and the catalog was restored to just before the delete. The cluster
started on it.

**Cause:** A node wrote its checkpoint in the background, at most once a second.

**Fix:** A coordinator acknowledges a change only after a checkpoint that began later is in the catalog and on its disk.
Concurrent acknowledgments share one, outside the table's commit queue.

**Test:** `a_rollback_of_only_the_last_acknowledged_write_is_detected`,
`requested_evidence_covers_the_last_write_of_another_node`.

**Cost and alternatives:** Each acknowledgment waits for one more catalog write and a directory sync. After 2 s it is sent anyway,
because the commit is durable and a stalled disk must not stop takedowns. A node
[without such evidence](restored-snapshot-is-served.md) needs another check. A commit later [became its own checkpoint](../catalog-round-trips.md).
