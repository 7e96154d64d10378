# The first seconds after a load

**Problem.** On 32 search nodes with 3.1M rows each, the editors' p50 / p99 in the first second after a bulk load was
850 / 1,340 ms, against 41 / 80 in the steady state. Nearly all of that time was in the phase `scan`.

Local figures: one search node with 3 scan threads on 4 hyperthreads of a busy shared host, 1.55M rows, and 660 top-12 searches
a second with realistic filters, 2 s after the load. The host's load changed the steady p50 between 6 and 17 ms, so only large
differences count.

## The first keyword filter

**Wrong guess:** cold scan structures. The passes were slow because they had no cores. 2% of the searches filter a list of
keywords, which has no filter codes. The first of them had every segment read that column from its row file, all at once, on blocking
threads of normal priority. A record holds all narrow columns, so that decodes the whole table. And each new thread
faulted in huge pages of its own: clearing pages was a third of the node's time, and the resident size rose by 450 to 700 MiB.

| Build | First second, p50 / p99 ms |
| --- | --- |
| Before, with 1000MiB and with 750MiB of search memory | 222 / 472; 1,410 and 258 refusals |
| A load keeps the small columns without codes in memory, and builds their dictionaries (three runs) | 35 / 171, 18 / 108, 21 / 84 |

Those runs also had batch requests of 4 queries instead of 500. The first takedown with a predicate caused the same stall, of
411 ms, because the codes of its column had been dropped: unused codes now get 24 bytes a row instead of 12. Any column that is
still read from files is read on a quarter of the cores, at low priority. Neither was timed by itself.

## Page faults

The test machines return free pages to their host, so a fault costs far more than usual, and clearing pages was 6% of a node even
later. A search node was always above its `--search-memory`, so the allocator purged after every 48 MiB of growth, several times for
each load. Scan threads then faulted their buffers in again. [search-memory.md](search-memory.md#free-memory-as-a-reserve) has that change.

Those machines also page out idle file pages, and nothing runs the search code during a load. So a node without the fetch role locks its
executable in memory if it may. That was only reasoned about: the local machine drops no pages.

## Background work

A refit gains 1.1 to 1.4 times, and costs 1 to 2 core-seconds for each full segment. **Not built:** spacing refits out. A search waits
for the slowest of 16 nodes, so refits that are spread over time would delay more searches than ones that all nodes run together.

Switching the background threads to the idle scheduling class in every other second lowered a part's time by about a tenth, but
they also did a third less work. On a saturated machine they would hardly run, and compaction waits for them, so they keep their niceness.

## Compaction outputs that inherit a feed

A job that runs while a feed patches its inputs publishes its output with those patches. Every part on that node then waited while
111,000 values were converted to filter codes: 52 to 75 ms, or about 540 ns each. Each value needed a search of the patches, and a rank in a bitmap.
The values are now read one patch file at a time, and their positions are a sorted array. The editors' p99 in such a second was 125 and 158 ms before, and
31 and 143 after. In the last run the load generator shared its cores with a profiler, and the node logged no long wait for codes.

## Downloads

In two runs on real machines, a node was hedged 6 and 9 times in a window of 10 s without a compaction output to load, and 19 to 37 times with one or two.
Its parts took only a tenth longer, so the delay came before they were timed. Two causes are plausible, and both were removed without telling them apart:

- A runtime thread copied the file into memory that had never been touched. A blocking thread now touches it first.
- 8 MiB of the file were in flight, ahead of the searches' messages. A background load now asks for 2 MiB at a time.

The local setup reads a directory, so it shows neither. This change is unverified until it has run on separate machines.

## What remains

Three runs of each build in turn, with 4 scan threads on 6 hyperthreads, 1000MiB, 31 batch requests and 5 takedowns a second. The later build
also has other changes of the scan and of takedowns.

| | d6cd6b0 | With all of the above |
| --- | --- | --- |
| First second, p50 / p99 ms | 262 and 432 with refusals; 279 / 599 | 15 / 43, 13 / 29, 11 / 28 |
| First 10 s, p99 ms | 565, 800, 511 | 24, 23, 29 |
| Peak resident MiB | 1,814, 1,807, 1,748 | 1,310, 1,285, 1,349 |

On real machines, a build with only the first two sections still had a p50 of 472 ms in its first second. Eight nodes refused parts for up to half a
second, probably because the log entry of a compaction was a file on a busy worker. Such entries now stay in the catalog. In the next run, with
more search nodes and other changes too, the first second had 52 / 126 ms and the first 10 s had 38 / 86.

After a restart from local files, the first second had 6 to 9 / 17 to 80, against 5 to 7 / 11 to 14 (six runs). So no warm-up pass was built: it would find nothing cold here.
Until segments are merged and refitted, a query costs up to 1.45 times as much.

## Refits against compaction

Figures from here on: `benchmarks/target_slice.py --short-slices` with one search node (6.25M rows, 6 scan threads on 8 Zen 5 vCPUs, 1,320 searches a second,
30 batch jobs) and one worker of one core. **Compilers shared the machine** at a load average of 40 to 120 on 32 vCPUs, and took 0.3 to 2 of the node's own cores.
So counts and CPU shares hold, and latencies show only large differences.

**Problem.** Once segments were fitted to queries in several languages, a saturated node merged nothing for 30 to 40 s after a load. On 500 machines
a compaction's commit took 39 s on average.

**Wrong guess:** that the barrier between passes had left the background thread idle cores. It had over half a core. A log line for each load and optimization showed the cause:

| Step | µs a row | For the node | Axes that a query multiplies afterwards |
| --- | --- | --- | --- |
| Refit of a segment of 40,000 rows | 3.4 to 3.7 | 22 s | 35 to 44 |
| Refit of one of 160,000 rows | 2.7 to 3.3 | 18 s | 28 to 33 |
| Load and first optimization of a compaction's output | 5 and 5 to 6 | 65 s | 29 |

The first sweep after the first 256 queries put all 141 refits into the one FIFO queue of background tasks. An output that was loaded at that moment waited 24 s for its
optimization, and with one job at a time all compaction waited for it. Most of those refits were of segments that were about to be merged.

| Order | Verdict |
| --- | --- |
| Compaction always first | Only reasoned about. A load on many machines leaves most rows in full segments, whose refit gains as much as a merge in a quarter of the time |
| A second background thread for refits | Only reasoned about. The two cores that do not scan already serve messages and one background task |
| Six refits between two steps of compactions (2732cefd) | The segments fell from 110 to 75 in 40 s, against 141 to 142 in the first 20 s before. But the refits' share depends on how many jobs wait on the node: with twelve it is a fifth |
| A window of 24 full segments or 4 small ones, the full ones first (chosen) | A step waits for at most about 10 s of refits, whatever the node's size, and an idle node still refits on all threads |

Refits also start within 250 ms of a new query profile instead of 5 s. Reordering the filter codes was 16% of a refit, and three quarters of that was one cache miss
for each value. Those reads now have a loop of their own; the gain was not timed alone. As the languages drift, a node refits everything again after about 40 s.

**Jobs.** One job for each search node left the node idle while the worker wrote, and the reverse. With three, there were 93 to 114 segments 10 s after the load instead of 135 to 141 (three runs each). The one worker
is then the limit: it receives the load too. The count was wrong for several groups, because a job occupies a node in each: 32 nodes in four groups had four jobs waiting on each.
It is now four for each node of one group. **Not built:** stalling a load until compaction has caught up. It would delay the rows to make their first searches faster.

**What the first window cannot have.** No index can be fitted to the offsets of text queries before it has seen any, and unfitted segments need about 1.5 times the axes. So a node
needs that headroom for as long as the refits take, or a table that has been searched before.

**Replaced segments cost CPU too.** A batch that is pinned before a compaction scans the replaced segments alone, 4 queries at a time and limited by memory bandwidth. We estimate 10 ns a row
for each slice, so with a third of the rows replaced 1.3 of 6 threads here. That probably explains why the parts' time did not fall with the segment count. Holding such slices
until more can share a scan was rejected, because a coordinator ranks only one slice ahead at a time.

**Results.** The commit before these changes against a build with them and with the scanner's changes up to c3771131, in turn, for 40 s and then at capacity. No answer was wrong, and
batches kept their pace except in the last row.

| Build | p50 / p99 in the first four windows, ms | Answered a second at capacity | Segments after 10 and 50 s | Cores that the node got |
| --- | --- | --- | --- | --- |
| Before | 146 to 166 / refusals | 1,061 | 135, 127 | 5 to 7 |
| After | 44 / 305, 37 / 86, 33 / 161, 28 / 66 | 2,736 | 96, 46 | 5.5 to 7 |
| Before | 133 to 161 / refusals | 1,255 | 135, 121 | Not examined |
| After | 113 / 305, 88 / 199, 53 / 120, 53 / 122 | 2,042 | 99, 52 | About 7 |
| After; its partner was cancelled | Over 280 / refusals | 1,309 | 105, 85 | 3 to 5 |

**The goal of 50 ms in every window is missed,** and a quiet machine was not available. In a profile of the first 400 ms, the scan threads had no page faults but only 2.3 cores, and first keyword filters took up to 1.7.
With 60 jobs on the one overloaded node, the first row took 0.73 s, and 0.78 s at p95.

**Jobs in shard order.** On 32 nodes with [contiguous arcs](search-layout.md), a job still took 41 s. One healthy node loaded 24 outputs in 30 s and none in the 30 s before, and another none in 100 s: jobs were planned
in the order of their shards, so all concurrent ones went to the same nodes. They now follow the bit-reversed shard index. That is unverified until it has run on separate machines.

## What the first search still did

Figures: `benchmarks.target_slice` with 3.1M rows, 400 searches a second and 8 batch jobs, on four shared Zen 4 vCPUs, with a CPU profile of the search node for each second.

**Wrong guess:** that a node does much work lazily. Once its segments were merged and indexed, its first two seconds had the same profile as the later ones, and no page faults. Keyword filters took 2% of it,
and now use [postings](word-filters.md) that a load builds. If segments are still flat when the searches start, those dominate: `scan_tile` was then a third of the scan threads' time.

**Coordinators did.** One that had taken no part in the load had no snapshot of the table, had not read the assignment of shards, and had no connection to a search node. Its first searches waited for several catalog reads in
series, a checkpoint and the log after it. It also dropped the snapshot after 60 idle seconds. Coordinators now follow every table and the assignment from their start, as search nodes do. That costs each a watch and a snapshot for
each table. It was found by reading the code, and its gain has not been measured. The first pin still writes a range lease, and the first batch opens the bulk connections.

**A part's work outside the scan** was 13% of the node's CPU, or 0.6 ms for each search, the batches' share included. None of it stood out, so none was changed:

| Work on the runtime's threads | Share of their samples |
| --- | --- |
| Attached rows: gathering, patches and encoding | 25% |
| System calls | 21% |
| Parsing filters, and selecting targets | 19% |

The slice asks for 20 rows of each part, but [interactive quotas](search-quota.md#interactive-searches) stay near K for minutes. So it understates a real node's scan.
