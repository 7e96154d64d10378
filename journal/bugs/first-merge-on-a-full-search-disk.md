# One merge on a full search disk made a table's searches fail

**Found by** an independent model that tested the capacity check of merges.

**How it showed.** A node with a full disk and free memory accepted a merge of 1,500 bytes into each of 150,000 rows. The next search got `OVERLOADED`.

**Cause.** A node reported a full disk only after a move of rows to a file had failed, with its memory above 85% of the budget.

**Fix.** The capacity reply includes the disk space that local files may use. What a merge adds beyond that space must fit in memory beside the scan codes.
Reporting a full disk only at 0 free bytes would have missed a nearly full one.

**Tests.** `test_first_merge_that_exceeds_memory_and_disk_space_is_refused` and `test_merge_that_exceeds_only_memory_is_accepted`.

**Cost and limits.** The reply of `search.get_capacity` has one more field, and takes one `statvfs`. The check does not count the rows that are already in memory,
so a smaller merge can still take the node above its budget. `test_upsert_that_fits_only_without_the_rows_in_memory_is_refused` is expected to fail,
and so is `test_merge_that_shortens_values_is_accepted_by_a_full_node`.

**Upserts** and new tables had the same cause, and now share the merge's check. Their tests are `test_first_upsert_that_exceeds_memory_and_disk_space_is_refused`
and `test_upsert_that_exceeds_only_memory_is_accepted`.
