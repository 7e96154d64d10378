# Writes passed the capacity check, and then every search was refused

**Found by** an independent model that tested searches. The third case was a known limit.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An upsert that fitted in no group committed while one node was down | A silent node had room, and one group sufficed | A silent or missing node has the capacity that it last reported. If only its answer could allow the write, that is `UNAVAILABLE` | `silent_node_does_not_outvote_a_full_one`, `silent_node_has_the_capacity_that_it_last_reported` |
| A merge of long captions in 17% of the rows filled the node | Copies of rows were not checked, and compaction ignores under 20% of dead rows | Copies of over 1,024 rows are checked, without the dead rows that automatic compaction will drop | `test_copies_of_rows_are_refused_unless_compaction_frees_their_memory` |
| Eight concurrent upserts all committed, although two fitted | Each saw only its own snapshot | A table's checks take turns, and count the upserts that have passed | `test_concurrent_upserts_do_not_pass_the_capacity_check_together` |

Writes of different tables had [another fix](tables-share-search-memory.md). Restores, small updates, and writes before any node has answered, can still exceed the budget.
That [slows searches down](old-version-evicts-latest.md) instead of stopping them, up to twice the budget.

**Cost.** A large merge or update of vectors, blobs or long values can be refused on a full cluster.
