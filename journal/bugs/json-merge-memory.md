# Concurrent JSON merges exhausted a node's memory

**Found by** a model that read the write path; another reproduced it.

**How it showed.** A node passed 4,500 MiB within seconds under either load:

- 60 merges of one row with a list of 8,000 null vectors, which is 48 KB as JSON and 125 MiB in Arrow;
- 100 merges of 200,000 narrow rows, just under the limit of 4 MiB.

**Cause.** A merge converted a batch before it reserved the upload budget. Its parsed rows take up to 36 times the size of
their text, and only three times that size was reserved, for bodies above 1 MiB.

**Fix.** A body above 64 KiB waits before it is parsed, while other merges hold 16 MiB of text. A batch above 2 MiB is
measured, and waits before it is converted, while others hold 256 MiB. Both permits are returned before the commit, so a
table whose commits are slow does not delay merges of other tables.

**Tests.** `test_concurrent_json_merges_of_large_rows_wait_for_memory` and `test_concurrent_json_merges_of_many_rows_wait_for_memory`.

**Cost.** A node converts four merges of 4 MiB at a time. Each batch takes one more switch to a blocking thread.
