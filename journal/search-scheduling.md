# Sharing messages and scans

[The continuous scan](#the-continuous-scan) replaced the passes, lanes and time slices of the earlier sections.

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
on one node and 216 against 216 on four; a single query took 5.4 against 5.5 and 5.6 against 6.0. Binding stayed
for that last figure, and applied only when a group had exactly one thread for each core.

It was removed when scans stopped using every core. On the node of the next section, with the threads bound from
outside in alternating windows, a part took 7.7, 9.5, 8.3, 6.2, 5.4 and 6.0 ms bound, against 8.5, 9.9, 11.2, 6.3, 6.1 and 6.3
free. So the removal costs a few percent where the threads fill the cores. Binding fewer threads than cores would be
wrong as soon as two nodes share a machine.

## A budget for everything but interactive scans

Figures from here on: one search node with 2 scan threads on 3 hyperthreads of a shared host, 1M rows in about 30
segments, mostly in local files, and filtered top-10 searches. The coordinator, etcd and `pinrank-bench` shared one more
core. One build switched among the variants.

**Problem.** On separate four-core machines, the slowest of 10 plain TCP replies took up to 48 ms with three cores
busy, and up to 113 ms with all four. Passes follow each other without a gap at any real load, so the scan kept
every core busy. Loads ran beside it at normal priority on up to 8 threads, and optimizations on 4. Six scan threads
on eight cores had lost nothing.

| Option | Verdict |
| --- | --- |
| The idle scheduling class | Only reasoned about. It fills every idle core, which is the cause of the stalls. A thread cannot leave the class without privileges, so a load that a commit starts to wait for would keep 0.3% of a busy core |
| Take a thread from the scan for each background task | A third of a four-core node's capacity, for as long as compaction runs |
| Reserve a quarter of the cores, at most two, and admit background tasks by the scan's utilization (chosen) | A saturated node runs one task, at a niceness of 5. That bounds a priority inversion at a factor of four |

The gain needs separate machines, and was not measured here. With one task, 400 unfiltered searches a second just after a
load had a p99 of 30 to 71 ms for 8 s of refitting and of 13 to 24 ms afterwards, and none was refused (one run).

**The first filters were the larger problem.** Encoding filter columns on first use stalled all searches for 3 to 5 s
after a load or a restart, and 1,582 and 1,147 were refused. Loads now encode the likely columns.

**Batch time slices.** A batch used to get the rest of a 16 ms period, so up to half of a lightly loaded node. Giving
it a few cores of its own was only reasoned about: that lengthens both the wait for a pass and the pass, whereas a slice
lengthens only the wait. With 300 searches a second beside three unpaced batch jobs:

| After a pass of `d`, a batch gets | A part, ms | Editors' p50 / p99 | Thousand batches an hour |
| --- | --- | --- | --- |
| 16 ms - `d`, from `d`/8 to `d` | 8.2, 6.9, 9.9 | 13 / 29, 12 / 30, 16 / 36 | 22, 26, 21 |
| 3 ms, from `d`/8 to `d`/2 (chosen) | 5.4, 6.5, 7.7 | 10 / 24, 11 / 27, 14 / 32 | 25, 23, 17 |

Small batch requests overtook only large ones that had waited under 1 s, so a longer queue delayed first rows by its
whole length. The two kinds now take turns. With 30 jobs that start together on this one node, the first rows' p95 was 1.33, 0.71
and 0.95 s, and the load generator was itself up to 185 ms late. Their takes used about 0.7 cores at normal priority, which no budget limits.

## Gathering attached rows

**Problem.** A part whose segments were in files went to a blocking thread for its attached rows, and built every column
once for each segment with a hit. Parts of one message therefore ended at different times.

CPU outside the scan threads, in µs a part, at 500 parts a second in about as many messages:

| | Three windows |
| --- | --- |
| Before | 808, 659, 681 |
| The records of all files decoded together | 689, 633, 594 |
| And inline, unless a read with `RWF_NOWAIT` misses the page cache | 539, 518, 593 |

The host's noise hid any change of latency. A part takes 1.8 to 2.0 mean passes. The ideal of 1.5 holds only for equal passes:
a part more often waits for a long one, and joins a long one. In a profile, the remainder is about a third gathering and
encoding, a tenth parsing new filters, and most of the rest system calls and thread switches. The profile also showed new filters being
evaluated on one thread, for 14% of a pass. The threshold for sharing that work was lowered, which was not timed.

## Overhead above the scanner

Same node; minimum / median in ms:

| Request | `Scanner::rank` | `SearchCluster::rank` |
| --- | --- | --- |
| 1 x top 50 (100 runs) | 6.5 / 7.9 | 7.6 / 9.4 |
| 64 x top 50 (10 runs) | 29.0 / 30.5 | 30.5 / 32.8 |
| 500 x top 1,000 (5 runs) | 231 / 270 | 243 / 362 |

128 clients sending separate top-50 requests reached 2,179 a second unfiltered (1,090 million pairs/s
per core, p99 72 ms) and 2,710 with mixed filters (p99 81 ms), in one 2 s run each.

## Resolving a part

On real machines with 75 to 90 segments a node, the runtime's threads spent 1.3 ms on each part, spread over many steps that
are repeated for each segment. Concurrent parts of one version and selection now share their segments, patch pins and digest.
The cache holds weak references, so it needs no part in eviction or erasure. Its gain was not timed. Scan targets are still built for
each part: a cached one would keep a replaced index, and filter codes follow only one row order at a time.

## Small batch requests in interactive passes

**Problem.** Batches with blobs are ranked in slices of 4 queries, so a node gets 30 to 40 batch requests a second. A pass of 1, 7 and 32
queries over 1.56M rows takes 4.8, 15 and 25 core-ms. So a pass of its own costs such a request about 10 core-ms, and joining another about 2.

A batch request of under 16 queries now joins the interactive queue, as long as the batch work in that queue fits in one time slice of 3 ms.
Other requests queue as before, so batches that start together or an overloaded node add no more than that to a pass.

With 31 such requests a second, evenly spaced, the editors' p50 was 6.2, 5.8 and 6.5 ms, against 6.3, 6.6 and 6.7 with separate passes (1.55M rows,
4 scan threads, in turn). With 15 jobs in phase, most requests exceed the time slice, and there was no difference.

## The time of a part outside the pass

With 690 parts a second, 22 attached rows each and all rows in files, the runtime's threads took 0.43 ms a part, or a ninth of the node's CPU.

| Step | Share |
| --- | --- |
| Gathering and encoding attached rows, of which reading their records is about half | 47% |
| Sleeping, waking and sending | About 20% |
| Finding each segment's filter codes, with 50 to 75 segments | About 10% |
| Parsing new filters | 8% |

No step is worth more than 2% of the node, so none was rewritten. Two runtime threads instead of six (`TOKIO_WORKER_THREADS=2`) lowered that CPU by 9 to 21%
and the p50 by 4 to 10% in three pairs of runs. It is not the default: on real machines messages take 1.2 cores at a third of capacity, so two threads would probably limit an overloaded node.

## The continuous scan

**Problem.** On one of the target's 16 nodes (6M rows, 6 scan threads, 1,320 searches a second), a search waited 19 ms for the running pass and spent
21 ms in its own. At saturation the barriers between the phases of a pass left 5.2 of 6 threads busy. One batch slice that asked for 512 hits made every
query of its pass scan the sample, separately for each segment and filter. On separate machines, saturated nodes starved the batches: 1,462 of 3,600 an hour.

A prototype gave each segment a list of waiting queries. It had 1.9 times the capacity and 0.4 times the p50 on that node, and 1.2 to 1.4 times the capacity on
separate machines. Omitting the sample was 1.2 of that by itself. It had no cancellation, backlog, shutdown or panic handling, and one thread scanned each segment.

**Design.** Each segment lists its waiting queries, and a thread takes the segment that has waited longest. The rejected options below were only reasoned about.

| Question | Choice | Rejected |
| --- | --- | --- |
| One search, or few segments | A thread without a waiting segment joins a running scan, block by block. A query lists its largest segments first | One thread for a segment, as in the prototype: a table of one segment would use one core |
| Batches on the editors' table | A scan for `n` interactive queries takes up to `max(16, n / 3)` batch queries. Every query stays for one cycle, so that is a quarter of the rows times vectors, where the target needs 16% | The prototype's limit on running batch queries, 48 beside interactive ones and else 256. A moment without a search admits 256, which the next searches then wait for |
| Batches on another table | Their scans get a third of the interactive cost as credit, and pause between blocks when it is used up. A block costs at most about 2 ms. Credit is not saved | One queue of segments for both: a search of a small table would wait for the cycle of a large one. One credit for shared and separate batch scans: the shared ones would use it up, and starve a paused scan |
| The sample | A task of its own request, before that request enters the cycle. Under 16 queries with `k` up to 256 have none | A second cycle for it: twice the latency |
| Block sizes | A thread keeps its schedule between scans, but limits it to the progress of the scan's newest query | Keeping it unchanged: a query without a threshold would refine all 8,192 rows of its first block |
| Threads | One Rayon pool, in which each task spawns the next | A loop for each thread: a thread that waits for its parallel rescoring could pick up such a loop and never return |
| Ownership | A scan owns its queries and codes through `Arc`s | The prototype's `unsafe` self-reference |

**Seeds.** A pass seeded each query from the 16 largest segments before it scanned any. A cycle has a query's codes for a segment only when it reaches
that segment, so the first segments give the seed. Refined rows for a query, with 2M archive rows in 16 segments and 4 threads:

| Seed from | `1x50` | `500x50` | `48x25:traffic` | `4x170` |
| --- | --- | --- | --- | --- |
| Passes: all 16 in advance, and the sample for `4x170` | 12,464 | 537 | 2,022 | 9,033 |
| The first segment | 14,952 | 679 | 2,907 | 16,605 |
| The first 2 | 13,905 | 668 | 2,575 | 13,747 |
| The first 4 (chosen) | 13,278 | 629 | 2,422 | 11,873 |
| The first 16 | 13,801 | 644 | 2,718 | 12,869 |

So a cycle has weaker thresholds than a pass. On one thread, call by call in turn, `8x50:traffic` and `64x25:traffic` took 1.06 to 1.07 times as long as before.
A threshold that extrapolates from the scanned share of the rows could recover that and more, since an oracle gains 1.25. It was not tried. Rows in topic order would
make it overshoot, and each retry costs a whole cycle.

**Results.** `benchmarks/target_slice.py --short-slices` with one search node: 3M rows, 4 scan threads on 5 cores of a Xeon (family 6, model 207), 1,000 searches a second and 30 batch jobs, from
the first second after the load. **Compilers shared these cores** at a niceness of 10, at a load average of 25 to 90 on 32 vCPUs. That hurts barriers more than it hurts a cycle,
so these runs overstate the gain. The builds alternated, and no answer was wrong. Batches kept their pace in all runs.

| Run | Scan | Answered a second, in three windows | p50, ms | p99, ms | CPU that the node got, cores |
| --- | --- | --- | --- | --- | --- |
| 1 | Continuous | 990, 837, 888 | 66, 127, 152 | 268, then refusals | 3.2 |
| | Passes | 316, 412, 476 | Most were refused | | 1.9 |
| 2 | Continuous | All | 34, 21, 31 | 215, 90, 120 | 4.1 |
| | Passes | 787, 778, 900 | 168, 187, 169 | Refusals | 2.7 |
| 3 | Continuous | 908, 878, 669 | 160, 96, 168 | Refusals | 3.0 |
| | Passes | 754, 668, all | 222, 187, 51 | Refusals, then 183 | 2.9 |
| 4 | Continuous | All | 26, 21, 19 | 262, 56, 41 | 4.4 |
| | Passes | 954, 963, 968 | 139, 147, 126 | Refusals | 2.8 |

With 3,000 searches a second offered, run 4 answered 2,220 against 1,064. The queue, its lock and the dispatch took under 1% of the node's CPU in a profile, and the residual kernel 37%.
The prototype's spikes of 100 to 150 ms could not be told from the machine's noise, so their cause remains unknown.

**Lone requests**, through `scan_benchmark` on 2M rows, in ms:

| Request | Passes | Continuous |
| --- | --- | --- |
| 500 x top 1,000, archive, 4 threads | 130, 127 | 132, and 121 to 137 with other seeds, which it does not use |
| 500 x top 1,000, random, 8 threads | 51, 49, 59 | 49, 59, 61 |
| 1 x top 50, random, 8 threads | 1.17, 1.10, 1.40 | 1.24, 1.33, 1.58 |
| The same on 6 threads, both builds at once | 2.32, 2.71 | 2.33, 2.75 |
| 1 x top 50, archive, 6 threads, both builds at once | 1.99, 2.12 | 2.53, 2.64 |

The last row was a loss, so it was repeated with the processes taking turns of 50 ms on the same cores, at a load average of 50 to 110. The median ratio was 1.05 and 1.07
(quartiles 0.9 and 1.3), and 1.01 and 1.06 with seeds from 8 segments. **So the goal that a single search gets no slower is missed on clustered rows**, probably by the weaker seed.
An idle node could seed from all segments in advance, as the passes did. That was not built.

### On a quiet machine

`python -m benchmarks.target_slice target/release --short-slices --seed 11 -- --duration 30 --events capacity` ran on 32 idle cores of an AMD EPYC
with AVX2 only, in three alternating pairs. The old build was 0.2.0 with that script. The new one also had early versions of the [advanced rankings](advanced-rankings.md),
the [shorter pins](catalog-round-trips.md) and the refits, and a tile bound that was later reverted, so no gain can be assigned to one change.

| Figure, with 2,640 searches a second offered | Passes | Continuous |
| --- | --- | --- |
| Searches answered a second | 1,811, 1,797, 1,870 | 1,801, 1,965, 1,976 |
| Their p50, ms | 180, 182, 178 | 197, 176, 180 |
| Batches, MB/s | 43, 42, 42 | 70, 70, 70 |
| Takedown p99, ms | 36, 44, 40 | 43, 46, 55 |
| Segments at the start and after 40 s | 120 to 70, 61, 58 | 129 to 133, 123 to 127, 123 to 127 |

No answer was wrong. Two nodes of 8 AVX2 cores are overloaded by this load in both builds, so it shows capacity and no latency. The batches now keep
their pace, and the editors gain nothing beyond the noise. That is far from the prototype's 1.9 times; we had expected most of it.

**The last row is a regression.** The old nodes merged about 14 segments in 10 s while saturated, and the new ones none, so they also scanned twice as many segments
at the end. The cause was not known then. A saturated node has one background permit. Either the new refits hold it, or the barrier between passes had left that thread idle cores.
[It was the refits](search-cold-start.md#refits-against-compaction).

## Outside the scanner

The [same node](search-cold-start.md#refits-against-compaction) was profiled with `perf record -e cpu-clock` 10 to 30 s after the load, with 100 to 140 segments. The runtime's threads took 25% of its CPU,
or 1.2 ms a search. Nearly all of it is cache misses.

| Change, with its functions' percent of the node's CPU | Before | After |
| --- | --- | --- |
| A segment knows its largest value in each column, so rows under 16 KiB are not measured one by one | 1.7 | Under 0.1 |
| Rankings of one version share their targets and filter codes, and those of a recurring filter the whole selection | 2.4 | 0.9 |
| All of the runtime's threads, which also gained the node's ID index | 25 | 21 |

An earlier section rejected shared targets because they would keep a replaced index. A counter of replaced indexes in each table now ends the sharing.
A query also omits the segments that a range excludes, instead of waiting in their lists: 15 to 19% of the pairs of a row and a query.

What remains is flat. Gathering rows is about 10%, mostly the batches' takes, of which a third is the search for each row in the feed's patch, until compaction folds that in. Allocation is 3% there and
4% on the scan threads. **Not built:** gathering straight into the IPC body, which we estimate at 4%.

**Scan threads.** Six threads, the runtime's 1.3 to 1.5 cores and one background task fill 8 cores, and the scan threads waited for a core a fifth of the time. On separate machines 8% was idle. So a seventh
thread could gain at most 1.1 times, and would leave no core for messages. The default stays.

**The spikes.** The prototype's p99 of 100 to 150 ms was not reproduced, so its cause is unproved. At 660 searches a second, the log did have parts of 100 to 160 ms, but in those seconds no interactive part
took over 64 ms. They were the slices of 30 paced jobs, which are in phase and arrive together. The prototype admitted up to 256 of their queries into one cycle.

## The batches' share of a scan

A scan took at least 16 batch queries. Beside 20 interactive ones that is 44% of the queries, where the guarantee is a quarter, and it fell on exactly the cycles in which the jobs are in phase. Batch queries
now only fill a scan up to 24, below which memory bandwidth dominates, or else get a third as many as the interactive ones. This follows from the arithmetic; the machine was too noisy to time it alone.

On 500 machines the first row of 60 batches took 1.1 s, and 2.3 s at p95. A first slice has 2 queries and later ones 4, so the smallest request of under 16 queries now goes first. That needs no new message field.

## Does a part take one cycle?

On separate machines a healthy node made 4,600 segment scans a second, which suggested a cycle of 16 ms, but its parts took 30 ms. No query was retried, and seeds are no separate stage. The count includes the scans of replaced
segments for batches, and a fast node holds more than the mean share. Little's law avoids both: about 12.5 interactive queries a scan, at 780 parts a second that each visit about two thirds of the segments, give 24 ms. The last
segment's own scan adds about 3 ms, and rescoring and columns 1 or 2. So it is probably one cycle. The two thirds are an average over all nodes; the cycle was not timed directly.

That node's parts took 28 to 33 ms at anything from 680 to 1,030 parts a second, while it read 330M rows a second, or about 27 GB/s. So memory bandwidth sets its cycle, and fewer rows on each node would shorten it: two groups
of 16 instead of four of 8. **Not built:** having all threads share the oldest scan, which could save those 3 ms.

## Against 0.2.0 on a separate machine

`benchmarks/target_slice.py --short-slices --seed 23 --editor-rate 1320 -- --duration 30 --events capacity,capacity`, on 32 Zen 3 cores with only AVX2. 0.2.0 and 63acc97 ran in turn, three times each.
The new build has all of this release's changes, and the longer delay under overload that [was reverted](search-admission.md#on-running-clusters). No answer was wrong.

| | 0.2.0 | 63acc97 |
| --- | --- | --- |
| Capacity, searches a second | 1,586; 1,850; 1,570 | 3,994; 4,001; 2,645 |
| Batches meanwhile, MB/s | 35; 38; 34 | 70; 35; 37 |
| Editors' p99 in the first window, ms | 436; 197; 333 | 158; 143; 938 |
| The same in the worse of the next two | 171; 127; 209 | 57; 53; 543 |
| Their p50 in the third | 104; 68; 117 | 23; 24; 63 |
| Takedown p99, ms | 42; 30; 44 | 37; 42; 245 |
| Segments at the start | 126; 123; 123 | 42; 42; 111 |
| Peak memory of a search node, GiB | 12.9; 13.7; 14.0 | 12.3; 12.2; 13.3 |

The capacity is 2.5, 2.2 and 1.7 times that of 0.2.0, against a goal of 3. In the first two runs compaction had finished within the load, and the whole run took 160 s instead of about 100, so they mix
faster code with larger segments. The third had up to 20% steal, against 10% for its partner. Batches moved the same bytes in two of the three.
