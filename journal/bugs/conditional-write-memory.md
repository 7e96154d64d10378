# Conditional writes of many changed rows exhausted a coordinator's memory

**Found by** an independent model that tested the core, as 770 MiB for one update.

**How it showed.** After an update of 6 million rows, twelve concurrent updates of those rows with an older `base_version`
took a node from 916 to over 4,500 MiB. Each should only have failed with `CONFLICT`.

**Cause.** The check held a digest of every moved or patched row, in both versions, before it compared the first.

**Fix.** Above 65,536 such rows, it reads their IDs, divides their positions into partitions by a hash of the ID, and
compares one partition at a time. Dividing them by segment would not work, because a compaction or an upsert moves a row
to any segment. The positions remain proportional to the rows, as compressed bitmaps. Each such check still took 30 MiB on
the coordinator and as much on the search node, so a node runs four at a time.

**Tests.** `test_conflict_among_many_changed_rows_is_found_in_little_memory` checks the memory, and
`conditional_write_compares_every_partition_of_moved_rows` the outcome.

**Cost.** Such a write reads the ID column once more, and may wait for others. Its `CONFLICT` names a changed row, but not always the lowest ID.
