# Behind a gRPC proxy, a paused node served a restored snapshot

**Found by:** An independent model that tested the catalog's fixes.

**Symptom:** A node that was paused since before a snapshot returned the rows of a table that was dropped after it.

**Cause:** A running node compared etcd's log offset only on a new connection. `etcd grpc-proxy` keeps its connections open.

**Fix:** The node also compares it whenever it evaluates the rest of its guard: after a member TTL without replies, and after a large
step of the revision.

**Test:** `a_paused_node_refuses_a_restored_snapshot_behind_a_proxy`.

**Cost:** Up to two status calls for each catalog call that ends such a silence.

**What remains:** If the snapshot, the lost write and the restore all fit in a pause below the member TTL, the node sees no sign of them.
Only a status call for every reply would. `a_restore_within_the_member_ttl_is_detected_behind_a_proxy` is an expected failure.
