# A running node of 0.1.0 did not exit after an upgrade

**Found by:** An independent model that tested upgrades.

**Symptom:** A node that the operator had not stopped stayed ready, failed its reads, and created a table for a revoked token.

**Cause:** 0.1.0 does not watch `cluster/state`, and only logs a value that it cannot decode.

**Fix:** While the cluster's ID has no checksum, every member runs such a build. A new node then waits, and writes nothing, until there is no member.

**Test:** `a_node_changes_nothing_while_a_build_without_checksums_is_a_member`.

**Cost and limit:** After those nodes were killed, the first start waits for their member TTL. A node of 0.1.0 that is paused or cut off
for longer than that TTL during the upgrade is no member, and cannot be told from a stopped one.
Reproduced with both releases: the resumed node still ran 16 s later and accepted a revoked token, but its searches and its create failed with
`DATA_CORRUPTED`. No test shows this, because it needs the program of 0.1.0.

The tester's script expected the new nodes to start beside the old one. A corrected copy checks that the two releases never serve together.
