# Sharing messages and scan passes

All figures come from a temporary in-process harness: release build, loopback sockets, 8 cores of a
busy 32-core machine, uniformly random 128-dimensional vectors. The alternatives were temporary edits,
run alternately three times. The machine was noisy, so ranges are given.

## Waves

**Problem.** A top-50 search with narrow columns has about 57 parts on a group of 32 nodes, and a
message costs more CPU than most parts do.

64 nodes in two groups, 524,288 rows, filters of 1% to 100%:

| Sending | Searches/s, 64 clients | Parts per message | p99 at 660 searches/s |
| --- | --- | --- | --- |
| One message for each part | 424 to 492 | 1.0 | 553 to 885 ms |
| Whatever is queued, at once | 431 to 556 | 1.2 | 389 to 631 ms |
| Waves, paced at 150 µs for each message | 954 to 1,125 | 7.8 to 8.0 | 34 to 73 ms |

Draining the queue alone batches almost nothing, because the sender keeps up until the CPU is
saturated. A limit on the waves in flight was only reasoned about: a paused node would hold its slots,
whereas pacing never waits for a reply longer than one interval.

When a silent node joined during a 3 s run at 660 searches/s, no search failed; p99 was 115 ms and the
maximum 182 ms (one run). That is above the 100 ms goal over so short a window. The likely cause is
the burst limit of 32 hedges, after which requests wait for the 100 ms ping.

## Two lanes

**Problem.** A scan pass cannot be interrupted. Interactive queries must not wait behind a batch, but
short passes hold too few queries to be compute-bound.

One node, 4M rows, batches of 500 x top 1,000, and 500 filtered top-50 searches a second (p50 20 ms
and p99 31 ms by themselves):

| Batch work runs in | Batch alone, median | Searches beside it, p50 / p99 | Batches/s beside searches |
| --- | --- | --- | --- |
| 8 ms slices of shared passes | 455 to 512 ms | as in the last row | as in the last row |
| Long passes on a second thread pool (two runs) | as in the last row | 43 to 46 / 82 to 95 ms | 2.7 to 2.8 |
| Slices only during interactive traffic | 237 to 288 ms | 25 to 27 / 36 to 99 ms | 1.0 to 1.3 |

**Choice.** The last: a lone batch runs at full speed, and a batch adds about 6 ms to the median
search. **Wrong guess:** that batch queries would be nearly free in the memory-bound interactive passes.
They get under half of the second pool's throughput, so the 8 ms budget is a real trade-off.

## Overhead above the scanner

Same node; minimum / median in ms:

| Request | `Scanner::rank` | `SearchCluster::rank` |
| --- | --- | --- |
| 1 x top 50 (100 runs) | 6.5 / 7.9 | 7.6 / 9.4 |
| 64 x top 50 (10 runs) | 29.0 / 30.5 | 30.5 / 32.8 |
| 500 x top 1,000 (5 runs) | 231 / 270 | 243 / 362 |

128 clients sending separate top-50 requests reached 2,179 a second unfiltered (1,090 million pairs/s
per core, p99 72 ms) and 2,710 with mixed filters (p99 81 ms), in one 2 s run each.
