# A disconnected search node's shards overfilled their substitute

**Found by** an independent model's test of the [health verdict](../health-verdict.md), of which it was a regression.

**Symptom.** One search node lost the store, and still answered. Its substitute took more shards than its memory holds, and searches took hundreds of milliseconds.

**Cause.** The controller treats such a node as missing, and for a missing node a full substitute is better than none.

**Fix.** The substitute is still assigned, but preloads only what fills it to 90%. It loads the rest on demand, which evicts none of its own segments. Assigning no substitute was rejected: the first write to such a shard would then stop all searches of its table.

Such a substitute no longer waits 15 s for further nodes. The new test then still took 55 s: in the 2 s before the assignment, a search of new rows waited for the disconnected node's load,
which fails only after 40 s. It now waits for the substitute.

One run each, on a busy machine, with two nodes of 94 MB in one group and 129 MB of rows:

| | Before | After |
| --- | --- | --- |
| The substitute's required memory | 129 MB | 64 MB |
| Median search without writes | 5.1 ms | 5.7 ms |
| After an upsert to the disconnected node's shards: median; slowest | 31 ms; 40.5 s | 31 ms; 40 ms |

So this run shows the overfilled node, but not the reported hundreds of milliseconds. The 31 ms probably include the 25 ms for which the disconnected node tries to load.

**Tests.** `substitute_of_a_disconnected_node_preloads_only_what_fits`, and `test_substitute_for_a_search_node_without_the_store_keeps_within_its_memory`.

**Cost.** A field in the assignment's trailing record, which earlier releases ignore. Searches of shards that are written meanwhile still need the substitute, and are slow if it lacks the memory.
