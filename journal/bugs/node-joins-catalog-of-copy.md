# A node lost its newer replicas on the catalog of its cluster's copy

**Found by:** A model that read the admission code. A test then reproduced it.

**Symptom:** A copy of a cluster had accepted a rollback. A worker of the original was started with the copy's `--catalog`, joined it, and
deleted the only replicas of a table.

**Cause:** The acceptance voids all evidence of the original's history, so that the nodes of a restored cluster can return.

**Fix:** Before it opens its directory, a node compares the history in its file `known-disks` with the catalog's. If they differ, it asks up
to eight nodes of that file for the history that their catalog has, and refuses to start if one still has the former. A directory at another
address than its recorded one is exempt, because a restore drill starts copies of the directories while the original runs.

An independent model that tested this fix showed that the file lacked the nodes with only the coordinator role, which were thus neither
checked nor asked. Version 2 of the file adds the coordinators' addresses.

**Test:** `test_node_refuses_the_copy_if_the_coordinator_has_no_other_role`,
`test_node_refuses_the_catalog_of_its_clusters_copy`, `test_copy_of_a_directory_joins_the_copy_while_the_original_runs`.

**Cost:** One catalog read at each start, and up to 2 s at the first start after a rollback.

**Limit:** If none of those nodes answers from a working catalog, or the node's address has changed too, it still joins. Everything that it
can observe is then as after a real restore, or in a drill, where it must delete those files. The test's second case is expected to fail.

**Rejected:** Comparing `--catalog` with its last value, because a real restore can be on a new etcd too. Requiring `--accept-rollback` on
every node, which would keep each node that was down during a restore from returning by itself.

That last option would prevent the loss. It was rejected for its cost, by reasoning, and has not been built.

**Closed in 0.3.0** by [that option](../catalog-history.md#restores-from-files-and-nodes-that-join-a-copy). The poll of former peers is deleted.
