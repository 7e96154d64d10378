# A copy of a cluster deleted the replicas of the running original

**Found by:** An independent model that tested the operator's tools.

**Symptom:** In a restore drill, one coordinator ran on a second etcd with a snapshot of the first. The original's workers deleted
their newer replicas. With a copied directory too, it needed no `--accept-rollback`.

**Cause:** The copy has the same secret and lists the original's nodes as members, and no call showed which catalog its sender used.

**Fix:** A node obeys only processes that have started on its own catalog. A process's token ID holds the random ID from its witness
record, and each node looks that up on the first call. Only the requests for evidence and for a node's status are exempt. In addition,
an acceptance deletes the member records, so that the copy sends no client to the original, and a node without a store always asks a
listed member for its evidence.

**Test:** `a_process_of_another_catalog_cannot_command_a_node`,
`a_copy_of_the_catalog_and_a_directory_does_not_join_the_original_members`.

**Cost and alternatives:** The first call between two processes waits for a catalog read, and fails during an outage of the catalog.
A start waits up to 1 s if no listed member answers. Comparing history IDs would need no read, but a copy that was never accepted has
the original's.

The first reproductions expected the copy to exit or to start. It [waits](restored-snapshot-is-served.md) instead, so they were
corrected to pass the option that it logs.
