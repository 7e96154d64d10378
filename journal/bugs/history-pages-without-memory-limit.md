# A small page of the history took gigabytes

**Found by** an independent model's tests. After 52 million written rows, three pages of 10 changes took 3,845 MiB. Six first pages of `history(ids)`, for 10,000 rows with 600 updates each, took 2,750 MiB.

**Cause.** A query merged streams of all runs, and each stream read about 3 MB ahead. A bulk write leaves hundreds of runs. The entries of IDs are in ID order, so that query read
them all before it sorted. No query reserved memory.

**Fix.** `history/selection.rs` reads eight runs at a time into a list of the smallest entries, limited by count and by the bytes of IDs. Once the list is full, its last key ends
the read of each run, often after its index alone. Reads of a run start with one block. The entries of IDs are converted to commit order as they arrive. A page waits for
its reservation in the consumer `history_pages`, and a selection of more than one entry cannot be created without one.

The cache of runs had no capacity, and kept replaced runs for 10 minutes. It now holds the last view of each table, which concurrent readers share.

| Other option | Why not |
| --- | --- |
| A merge with one block of each run | Still linear in the runs: 57 to 320 kB each |
| Skip runs by their first version | One large commit makes hundreds of runs |
| Make the indexer wait for merges | Erasures wait for the indexer |

**Tests.** `test_small_pages_of_the_feed_stay_within_the_request_memory` and `test_page_of_the_history_of_ids_stays_within_the_request_memory`. `test_pages_that_end_by_the_bytes_of_ids_list_each_change_once` compares all pages with a model.

**Cost.** A page reads its runs eight at a time instead of all at once, which adds round trips on a slow store. Each page of `history(ids)` still reads all later changes of its IDs.
