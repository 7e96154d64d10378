# Batch jobs made a coordinator refuse counts and small scans

**Found by** an independent model that tested the interfaces. While batch searches filled the memory for bulk reads, another token got
`OVERLOADED` for `count_rows`, a scan of one row, the web page's grid and a search for 30 x 50 IDs.

**Cause.** Every scan, and every search of over 1,024 rows, reserved four blocks of 2 MiB, whatever its `limit`. A read above 4 MiB is bulk.

**Fix.** A result that may fit one block reserves those blocks only once its row count shows that it does not.

**Test.** `test_unread_downloads_leave_memory_for_small_searches`.

**Cost.** A full coordinator refuses a large scan, or a search of up to 32,768 rows, after filtering or ranking instead of before.
