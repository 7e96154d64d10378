# Column patches

## Problem

In 0.1.0 an update deleted its rows and wrote copies, vectors included. Changing one column in 25% of a table
rewrote a quarter of its vectors and rebuilt their scan codes, and each takedown by update left a tiny segment.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Rewrite the changed column of each affected segment | Reads stay simple, but one row costs a whole column, and a takedown writes a file |
| Changed values keyed by row position | Compact, but a compaction that moves the rows invalidates the uploaded file |
| **Values keyed by ID; each segment records the positions** | A rebase changes only bitmaps, so it needs no I/O. One constant row serves any number of rows |

One row of short values is in the log entry, so a takedown writes no file. They stay in etcd's files until
those are reused, so they are encrypted ([erasure.md](erasure.md)).

Patches are applied in order when a segment's columns are read. A segment with 64 patches gets one patch in
the place of the small ones, which leaves its vectors and scan codes where they are. The thresholds were not tuned.

Vectors and blobs are never patched: scan codes and pack lists are derived from them. Wide values are copied
with their rows as well, because reads and compactions size their batches by a segment's own rows, and a
100 KB constant in a million rows would exhaust their memory.

The format is in [docs/reference/storage-format.md](../docs/reference/storage-format.md#patches), and the figures, with the cost
to searches, are in [docs/benchmarks.md](../docs/benchmarks.md#writes).

## Small updates rewrote a large patch

Compaction replaced all of a segment's patches by one, with the union of their rows and columns. After one table-wide
update and one corrected caption, every 64 one-row updates wrote all captions again: 1,000 updates added 378 MiB
to a table of 138 MiB. Compaction now keeps the leading patches up to the last one that is twice as large as all later
ones together. The same updates add less than 1 MiB.

Keeping patches could keep overwritten feeds. So a column that large files set twice for the average row is compacted at
once. The count is for each column: counting all columns together would select a wide feed followed by a narrow one,
keep the wide one, and select the segment again without end.

## Values outside the search memory

**Problem.** A patch held its decoded values, and every cached version held its patches. Twelve feeds took a node with a
budget of 400 MiB to 4.7 GiB. A request also read all missing patch files at once.

| Option | Assessment |
| --- | --- |
| Rewrite a segment with a large patch | Copies the vectors and rebuilds the scan structures, for each feed |
| A new kind of file that replaces a column | A compacted patch of all rows is that file already. A second format would need its own rebase, purge and collection |
| Overwrite the column in the node's memory | Frees the replaced values, but a segment is shared by all versions, so older snapshots would need a second copy of it |
| **The loaded segment holds the values, under the same rules as its rows** | Chosen. The replaced column still takes memory until its rows move to a file |

The unit is what one file holds for one segment's IDs. It does not depend on a patch's positions, which a rebase changes,
so nodes build it before the write commits, and need no cache of whole files. Each file is read once for all of a node's
segments. With IDs in random order every file has rows of every segment, so the two sorted ID lists are merged
instead of searched.

Values that neither the newest version nor a request uses are dropped first. Wide values then follow their rows into a
local file, and narrow ones leave last, because filters read them. Those files have no name: a crash or an erasure cannot
leave one behind, and a restart reads the values from the storage again.

One search node with `--search-memory 1200MiB` and 1.5M rows with IDs in random order, one run each on a busy guest.
Each feed sets 205 bytes in every row, while one client searches.

| | Before | After |
| --- | --- | --- |
| Peak resident MiB in the first and second feed | 2,309; 3,129 | 1,269; 1,294 |
| Slowest search in each feed, ms | 488; 510 | 21; 20 |
| Twelve feeds on 1M rows with a budget of 400 MiB, peak MiB | about 4,800 (an earlier run) | 708 |

Reading rows did not get dearer. With 600,000 rows, a feed in 70% of them and 60 one-row updates, the node's CPU for
500 x top 1,000 with seven narrow columns was 957 and 987 ms before, and 762 and 917 ms after. Without patches it was 747 to
827 ms. For one top 15 it was 3.8 to 4.6 ms in all those cases but one (5.3 ms, without patches).

## Against the commit path of 0.1.0

`python -m benchmarks.writes` on 4 local nodes, with 128 dimensions and random IDs, at a load average of 65 to 90 on 32 cores.

| Scenario | Measurement | Copied rows | Patches |
| --- | --- | --- | --- |
| `takedowns`: 1 million rows, sequential, three alternating runs | Delete of 3 IDs, p50 | 7.5 to 8.1 ms | 4.5 to 6.9 ms |
| | Update of 3 IDs, p50 | 17 to 27 ms | 4.3 to 7.7 ms |
| `update`: 4 million rows on tmpfs, three updates | One column in 25% of the rows | 4.6 to 24 s | 0.035 to 0.052 s |
| | Growth of all replicas | 0.5 to 3.4 GB | 0.5 MB |
