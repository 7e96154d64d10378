# Behind a gRPC proxy, a paused node served a restored snapshot

**Found by:** An independent model that tested the catalog's fixes.

**Symptom:** A node that was paused since before a snapshot returned the rows of a table that was dropped after it.

**Cause:** A running node compared etcd's log offset only on a new connection. `etcd grpc-proxy` keeps its connections open.

**Fix:** The node compares it after each reply. It omits that under `pinrank host`, whose endpoints are its own members, and with the embedded catalog.

**Test:** `a_paused_node_refuses_a_restored_snapshot_behind_a_proxy`, `a_restore_within_the_member_ttl_is_detected_behind_a_proxy`.

**Cost:** On an etcd that `pinrank host` does not run, one status call for each read and write. With several endpoints it runs beside
the second member's confirmation; with one it is another round trip. Median search times in ms on loopback, without and with the call,
in three pairs of runs on a busy machine: 6.6 to 8.9 and 7.2 to 9.6 with one endpoint, 7.8 to 10.7 and 8.5 to 10.4 with three.
Sending the call beside the read [was built and rejected](../catalog-round-trips.md).

**Wrong guesses:** A comparison only after a member TTL without replies missed a restore within a shorter pause. The Raft term in each
reply cannot replace the call, because a restored cluster can have the original's term. Nor can a node recognize every proxy, because
members may advertise the proxy's address.
