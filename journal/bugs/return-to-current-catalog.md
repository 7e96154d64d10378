# A node that had seen a backup refused the current catalog too

**Found by:** An independent model that tested the catalog and its deployment.

**Symptom:** A backup replaced etcd under a running node, and the current etcd was put back. The node recorded a rollback in it.

**Cause:** The stored flag `has_seen_rollback` contradicts every catalog.

**Fix:** The node clears the flag once the catalog that showed the rollback has recorded it, which makes every node refuse that
catalog.

**Test:** `a_node_that_has_seen_a_backup_returns_to_the_current_catalog`.

**Cost and alternatives:** A second restore of that backup is then disproved by checkpoints and revisions only, as for a node that
was stopped. If the backup is taken away before it has recorded the rollback, the flag stays, because it may be the only evidence.
