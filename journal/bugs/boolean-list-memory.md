# A long list of booleans takes 100 times its size

**Found by** a model that fixed the hash of refused input, from reading.

**Symptom.** An upsert of one row with 200 million booleans, 25 MB, took a node to 2.4 GB. Eight at once killed it.

**Cause.** The fingerprint kept an 8-byte hash for each item. Parquet's writer and reader also take about 10 bytes for each, for at least a whole row.

**Fix.** List items are hashed in slices of 65,536. Parquet's Arrow interface does not divide a row, so its memory is reserved instead, at 16 bytes an item:

- The encoders of a process, of uploads and compactions alike, share 1 GiB. A larger row is encoded alone.
- Decoders share another 1 GiB with Arrow's row format, which a search node's local files use. By its source, that format takes about 46 bytes for a boolean.
- A row group ends at 4 million items, and a batch of the reader ends with it. Otherwise a compaction could put several long rows into one batch.
- An uploaded row whose reservation exceeds a quarter of the node's memory gets `OVERLOADED`. Stored rows are not checked, so they stay readable.

Charging the upload's own budget would have missed loads and compactions. One budget for both directions could deadlock: decoders block their threads,
and an encoder needs a thread of the runtime to use its permit.

**Tests.** `test_long_lists_of_booleans_are_hashed_in_little_memory`, `test_concurrent_long_lists_of_booleans_wait_for_memory` (2,867 MiB without the fix)
and `test_row_whose_list_items_exceed_the_memory_of_the_node_is_refused`.

**Cost.** A conversion of over 16 MiB waits behind a very long row, also if it is of another table.

**Since then,** a [limit on rows](../row-limit.md) has replaced the check against the receiving node's memory, and its test.
With rows of that size, 16 encoders ran beside the decoders, and 70 concurrent upserts took up to 1,854 MiB. Encoders now share 512 MiB, which is 8 such rows.
