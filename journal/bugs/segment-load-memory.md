# Loads of full segments took a search node past its memory limit

**Found by** the model that fixed [the memory of filters](filter-codes-exceed-memory.md).

**How it showed.** A node with `--search-memory=400MiB` peaked at 918 MiB, against a limit of 750.

**Cause.** A load held a whole file and its decoded rows, up to 400 MB. A small or nearly full budget has nothing to evict for that.

**Fix.** If a load does not fit in the budget, the node copies the file to its disk in ranges, and verifies its checksum. It decodes that copy
into the row file, and builds the flat codes from the row file, each in chunks of about 1 MiB. Every block of the copy has a checksum too.
Making a commit's load wait for background work was rejected: one load alone exceeded the limit of a small node.

Peak resident MiB, one run each. The first column is a release build and the second a debug build:

| Budget | Rows | Limit | Before | After |
| --- | --- | --- | --- | --- |
| 64MiB | 180,000 of 128 dimensions, with 60 `float64` columns | 330 | 609 | 305 |
| 400MiB | 240,000 of 768 dimensions | 750 | 893 | 621 |
| 400MiB | 1.2M of 128 dimensions, with 32 `float64` columns | 750 | 657 | 585 |

An optimization holds all vectors of a segment and several sets of codes. With 42,000 rows of 768 dimensions it took a node with 64MiB to 394 MiB.
So a segment stays flat if its vectors exceed 48 MiB plus 9/32 of `--search-memory`, which no segment does from 512MiB on.

**Tests.** `test_load_of_a_full_segment_stays_within_the_memory_limit`, `chunks_of_a_reader_give_the_same_index_as_vectors_in_memory` and
`nested_values_and_nulls_are_read_as_they_were_written`.

**Missed cases.** An independent model found two. An unusable row file, as after an upgrade, skipped the new path, so such a file is written again
in chunks (`test_unusable_row_file_is_rebuilt_within_the_memory_limit`). The other is that of [adjacent large rows](adjacent-large-rows.md).

**Cost.** A flat segment is searched more slowly. A load that does not fit writes the segment to the local disk twice. If the disk is full or the download is damaged, the node logs a warning and
loads the segment in memory, above its budget.
