# A restore was refused although the search nodes were empty

**Found by** an independent model that tested the write path's fixes.

**Symptom.** A table grew while search nodes were added, and all its rows were deleted. The restore got `INVALID_ARGUMENT` for lack of memory, so an untagged version would have expired.

**Cause.** [The capacity check of restores](tables-share-search-memory.md) tested each node. A restore keeps its segments' shards, a shard without rows returns to its
rendezvous owner, and the balancer moves only committed rows.

**Fix.** The check is undone: a refused restore can lose rows, while an accepted one at worst overloads the search nodes until memory is added or rows are deleted.
A check against a group's total memory was considered and not built, because it would refuse valid restores too: a table of up to twice the memory is still
searched, lookups and exports always work, and the total is too low while a node is down or a dropped table is still owned.

**Test.** No test grows a cluster, since the collision depends on random node IDs. `test_restore_is_refused_while_another_table_has_its_memory` is a strict expected failure, so it reports a new check.

**Cost.** A restore can exceed the search nodes' memory.
