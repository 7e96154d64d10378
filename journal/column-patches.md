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
their place, which leaves its vectors and scan codes where they are. The thresholds were not tuned.

Vectors and blobs are never patched: scan codes and pack lists are derived from them. Wide values are copied
with their rows as well, because reads and compactions size their batches by a segment's own rows, and a
100 KB constant in a million rows would exhaust their memory.

The format is in [docs/storage-format.md](../docs/storage-format.md#patches), and the figures, with the cost
to searches, are in [docs/benchmarks.md](../docs/benchmarks.md#writes).
