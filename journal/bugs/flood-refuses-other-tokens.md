# One token's filters, groups or orders refused or held back all other tokens

**Found by** two independent models' tests of the limits.

| Symptom | Cause |
| --- | --- |
| Beside 60 jobs with new `ILIKE` filters, 122 of another token's 122 word searches got `OVERLOADED` | One FIFO queue of first slices, which batches could fill beyond the interactive budget, and counts without limit |
| Beside 24 large ordered scans, another token's newest 50 took 14 s instead of 0.12 | One FIFO semaphore, and a sort that never yielded |
| Beside 64 grouped searches, 40 of another token's 52 searches were refused | Rescans of 65,536 rows stayed interactive, and a full backlog refused every token |
| An idle node refused one grouped search of 16 vectors | Each rescan passed the backlog check again, and the backlog was the search's other rescans |

By reading, one token's batches could also get all other batches refused, and a filter on thousands of segments could refuse itself.

**Fix.** The node [queues by token and priority](../part-admission.md), checks a part once, and refuses it only for the work of its own flow. Counts and orders share
the evaluations' queue and yield after each chunk, so their semaphore is gone.

**Tests.** `no_kind_of_flood_gets_any_kind_of_request_of_another_token_refused`, the unit tests of the queues, and `python/tests/search/test_search_node_queues.py`.
Its test of ordered scans failed if any one count outlasted 12 scans. Scans that share their time end together, so it now takes the median of its 20 counts.

**Cost.** A part is about 25 bytes longer. After its first 5 ms, a sort runs at a low priority on all filter threads, instead of at normal priority on half of them.
A deep grouped search gets a batch's share of a busy node. Parts from a coordinator of 0.3.0 or earlier have no token, and share the flows of writes.
