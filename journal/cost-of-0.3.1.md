# What the fixes of 0.3.1 cost

## Problem

The fixes add a compare to each commit and observers of its evidence, and a merge or update now reads its matched rows for the history. Their authors could time them only as debug builds on a saturated machine.

## The main job on one machine

`pinrank-bench main-job --temp-dir /dev/shm`, release builds, in turn on an otherwise idle 32-core EPYC that lost about 10% to its host. There was no warm-up run, so 0.3.0's first run was the machine's first.
51d18066 has the fixes, and the speed work of 9981cff6, so this does not separate the two. No answer was wrong.

| | 224d5393 | 51d18066 |
| --- | --- | --- |
| Batch, s | 3.21, 2.94, 2.89 | 2.90, 2.90, 2.89 |
| First row, ms | 37, 25, 22 | 23, 35, 26 |
| Takedown p50, ms | 14, 13, 14 | 13, 14, 13 |
| Slowest takedown, ms | 54, 26, 327 | 43, 34, 34 |
| Server core-seconds | 31.2, 30.2, 25.2 | 25.2, 26.4, 28.5 |
| Largest node's peak memory, MiB | 1,022, 991, 1,089 | 864, 1,121, 995 |

No difference exceeds the spread of the runs.

## Not measured on a quiet machine

| Cost | Only figure |
| --- | --- |
| A merge of 2M rows reads them for the history | 2.3 to 3.0 s before, 3.0 to 4.1 s after, debug build |
| An update of 2M rows by predicate | 0.1 s before, 0.5 s after, debug build |
| An import downloads Parquet and .npy rows from S3 twice | 56 s before and 108 s after for one part that its link bounds, one run each |
| [Observers](observed-checkpoints.md) on separate machines | None |

## The fixes at the limits

3cfa8c12 and 9cdcf62d ran in turn, three times each, on an otherwise idle 32-core EPYC without AVX-512 VNNI. Each run was [the slice](../docs/benchmarks.md#search-nodes-under-the-targets-traffic)
with seed 23, and then `pinrank-bench main-job --temp-dir /dev/shm`. So this is the cost of all those fixes together: reservations and queues by token, inline takedowns, readiness, collection and forks.
The later fixes of probes, log pages and threshold steps are not included. No answer was wrong.

| | 3cfa8c12 | 9cdcf62d |
| --- | --- | --- |
| Slice: capacity, searches a second | 3,371; 3,726; 3,596 | 3,275; 3,690; 3,597 |
| Editors' p99 in the first 10 s, ms | 56; 63; 77 | 122; 64; 98 |
| The same from 10 to 20 s | 47; 56; 48 | 51; 48; 49 |
| The same from 20 to 30 s | 47; 51; 47 | 54; 48; 50 |
| Answered a second in the first saturated window | 3,006; 3,401; 3,314 | 2,942; 3,496; 2,935 |
| The same in the second | 3,433; 3,761; 3,652 | 3,335; 3,628; 3,113 |
| `OVERLOADED` after the saturation | 7; 0; 12 | 8; 0; 12 |
| Takedowns' p99, ms | 29; 31; 35 | 34; 35; 30 |
| Main job: the batch, s | 2.46; 2.56; 2.44 | 2.39; 2.41; 2.30 |
| Its first row, ms | 19; 22; 26 | **28; 30; 30** |
| Ingest p50, ms | 135; 135; 142 | **160; 150; 152** |
| Takedowns' p50 and maximum, ms | 11/113; 13/71; 12/340 | 11/32; 11/48; 12/76 |

**The first row takes about 8 ms longer, and an ingest about 13%.** Those ranges do not overlap, but each has few samples in a run, and we have not looked for the causes.
The first window's p99 is higher in all three pairs, with overlapping ranges. The first run of 3cfa8c12 failed the client's memory limit, at 512.2 of 512 MiB. The third run of 9cdcf62d answered only 80% of its capacity, and waited longest for the host's CPUs.
