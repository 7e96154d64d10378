# Sharing messages and scan passes

Unless a section says otherwise, figures come from a temporary in-process harness: release build, loopback sockets, 8 cores of a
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

**First choice.** The last: a lone batch runs at full speed, and a batch adds about 6 ms to the median
search. **Wrong guess:** that batch queries would be nearly free in the memory-bound interactive passes.
They get under half of the second pool's throughput, so the 8 ms budget is a real trade-off.

## Pausing batch passes

**Problem.** On separate machines with 24 batch jobs, editors' p50 / p99 was 54 / 368 ms with that 8 ms budget
and 42 / 115 ms with 3 ms. The design also had a cliff. Once a batch query's estimate exceeded 2 ms, batches
moved to the second pool and took half the CPU, which kept the estimate high.

**Options.** A smaller budget; always the second pool; or the second pool with a checkpoint in the scanner,
where its threads wait while an interactive pass runs. The interactive threads then leave them a time
slice. A low operating-system priority was only reasoned about: it cannot be raised again without
privileges, and any other process would starve the batches.

One build switched among them. One search node on 4 cores with 1.67M random rows; a coordinator and
`pinrank-bench` on 4 others; 6 batch jobs with vectors; two alternating 5 s runs on a guest with a load
average of 60 to 80. Editors' p50 / p99 in ms, then batch queries a second:

| Batch work | 880 searches/s | Batch | 400 searches/s | Batch |
| --- | --- | --- | --- | --- |
| None | 31 / 201, 25 / 96 | | 46 / 104, 26 / 91 | |
| 8 ms of each pass | 357, 337; 22 to 32% refused | 262, 265 | 276 with 11% refused, 67 / 224 | 162, 229 |
| 3 ms | 50 / 176, 46 / 99 | 74, 76 | 185 with 4% refused, 63 / 207 | 189, 245 |
| 1.5 ms | 85 / 213, 39 / 126 | 22, 48 | 217 / 323, 61 / 160 | 157, 293 |
| Second pool, not paused | 372, 391; 23 to 33% refused | 230, 314 | | |
| Paused, slices of 1.5 ms | 62 / 130, 58 / 112 | 165, 198 | 55 / 197, 40 / 91 | 165, 234 |
| Paused, slices of 0.8 ms | 67 / 132, 94 / 260 | 143, 121 | | |

At 100 searches/s, one run each gave 17 / 40 ms alone, 32 / 88 with 8 ms (253 batch queries a second), 25 / 121
with 1.5 ms (99), and 23 / 48 with pauses (264).

**Choice.** Pauses with slices of 1.5 ms. Batch passes stay compute-bound, and there is no cliff. Editors
still lose more than 1.5 ms, because this node is near saturation and also serves all of the batches' takes and
first slices. The checkpoint later moved from each block of rows (up to 5 ms) to each strip (about 40 µs),
which was not timed. Taking a read lock there cost 0.8% of the CPU, so it first reads the lock's state.

A batch of IDs began with 375 queries, so its first row waited for every earlier job: p95 was 3.8 and 4.5 s
with 6 jobs. Beside other rankings it now begins with 8, and p95 was 0.27 s with 20 jobs (one run).

## Binding scan threads to cores

Binding was added after two scan threads were seen on one core while another was idle. Those figures were
lost, and a later check on another guest shows little gain and no clear harm. Editors' p50 / p99 in ms, in
alternating runs of 3 to 6 s:

| | Bound | Free |
| --- | --- | --- |
| One node on 4 cores, 400/s | 25 / 56, 13 / 27 | 28 / 76, 13 / 30 |
| The same beside a busy loop | 36 / 93, 27 / 73, 21 / 55, 26 / 79, 20 / 48 | 36 / 112, 19 / 37, 22 / 52, 18 / 49, 21 / 51 |
| The same beside a busy loop and batches | 43 / 110, 55 / 209 | 43 / 114, 43 / 171 |
| Four nodes that share 8 cores, 700/s | 18 / 37, 20 / 61, 14 / 27 | 18 / 36, 16 / 31, 17 / 33 |

Lone requests on SIFT, as medians of 15 alternating runs, bound against free: a batch took 194 against 196 ms
on one node and 216 against 216 on four; a single query took 5.4 against 5.5 and 5.6 against 6.0. Binding stays
for that last figure, and applies only when a group has exactly one thread for each core.

## Overhead above the scanner

Same node; minimum / median in ms:

| Request | `Scanner::rank` | `SearchCluster::rank` |
| --- | --- | --- |
| 1 x top 50 (100 runs) | 6.5 / 7.9 | 7.6 / 9.4 |
| 64 x top 50 (10 runs) | 29.0 / 30.5 | 30.5 / 32.8 |
| 500 x top 1,000 (5 runs) | 231 / 270 | 243 / 362 |

128 clients sending separate top-50 requests reached 2,179 a second unfiltered (1,090 million pairs/s
per core, p99 72 ms) and 2,710 with mixed filters (p99 81 ms), in one 2 s run each.
