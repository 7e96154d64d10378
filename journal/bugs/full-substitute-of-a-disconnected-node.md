# A disconnected search node's shards overfilled their substitute

**Found by** an independent model's test of the [health verdict](../health-verdict.md), of which it was a regression.

**Symptom.** One search node lost the store, and still answered. Its substitute took more shards than its memory holds, and searches took hundreds of milliseconds.

**Cause.** The controller treats such a node as missing, and for a missing node a full substitute is better than none.

**Fix.** The substitute is still assigned, but preloads only what fills it to 90%. It loads the rest on demand, which evicts none of its own segments. Assigning no substitute was rejected: the first write to such a shard would then stop all searches of its table.

**Tests.** `substitute_of_a_disconnected_node_preloads_only_what_fits`, and `test_substitute_for_a_search_node_without_the_store_keeps_within_its_memory`.

**Cost.** A field in the assignment's trailing record, which earlier releases ignore. Searches of shards that are written meanwhile still need the substitute, and are slow if it lacks the memory.
