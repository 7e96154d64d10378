# Full scale

Current figures are in docs/benchmarks.md, and later runs in [time-breakdown.md](time-breakdown.md). Every figure here is one run, of 16 to 560 s.

## The rehearsal

Clusters of 24, 57 and 147 machines ran at the same time, each with 135,000 rows a worker. Batches moved
what raw TCP moved. On 147 machines an editor's search took 14.6 ms to pin, 48 ms to rank and 12 ms to
take columns. Without batches its p99 was 136 ms instead of 147, so batches were not the cause.

Each ran for 45 s with two search groups:

| Machines | 24 | 57 | 147 |
| --- | --- | --- | --- |
| Rows | 1.62M | 5M | 14.2M |
| Workers / search nodes / batch jobs | 12 / 2 / 2 | 37 / 6 / 6 | 105 / 16 / 17 |
| Load time, s | 308 | 367 | 404 |
| Batches, GB/s | 0.99 | 3.03 | 6.42 |
| Share of raw TCP | 86% | 99% | 102% |
| First row p95, ms | 270 | 252 | 516 |
| Slowest job / median job | 86% | 72% | 82% |
| Editors' p50 / p99, ms | 48 / 114 | 53 / 99 | 71 / 147 |
| Takedown p99, ms | 166 | 147 | 176 |
| Failed requests, wrong answers | 0, 0 | 0, 0 | 0, 0 |

On 57 machines, three faults raised the editors' p99 to 146 ms.

**Overlapping the pin** with the search had been limited to an idle coordinator, because on one machine
a pin takes 0.7 ms. It now applies unless the cluster is congested. Its gain was not measured by itself.
At full scale, 8% more rankings started than pins, which is its cost.

## The first full run collapsed

With 3 groups of 30 search nodes, almost no search succeeded. Coordinators used all 8 cores, and lost
their own membership because they could not read etcd's replies. Search nodes were idle. One coordinator
counted 1.34 million hedges for 1.47 million parts.

A ping that is 100 ms late made its node suspect, and parts on suspect nodes are hedged outside the
budget. When the coordinator itself is slow, every ping is late. So every part went to all three
groups, which kept the coordinator slow. The concurrency limit falls only when a ranking completes and
reports congestion, so it never fell.

**Wrong guess:** cold filter caches, or the simultaneous start of 60 batches. Editors alone, ramped
through 30 and 600 to 2,640 a second, started to fail within 5 s.

The probable trigger was the pacing of waves. At 150 µs for each node, rankings and takes together may
send 13,000 messages a second, and 3,600 had already cost the tunnel 0.4 cores. Groups of 8 never got there.

Three changes went in together, so their separate gains are unknown:

- While more than three pings are late, only 2 s of silence make a node suspect.
- Waves are paced at 350 µs for each node. A coordinator then sent 5,900 messages a second.
- A coordinator runs at most 384 interactive searches. This has a cost: during an etcd election the
  searches that wait for their pin fill the limit, and 4,310 were refused instead of delayed.

## Then the tail

| Step, at 2,640 searches/s | Editors' p50 / p99, ms | Takedown p99, ms | Batches, GB/s |
| --- | --- | --- | --- |
| The three changes | 74 / 1,215 | 537 | 14.6 |
| Half the jobs with 64 MiB in flight instead of 16 | 98 / 919 | 399 | 14.7 |
| No batches | 57 / 149 | 247 | |
| Batches on their own coordinators | 78 / 185 | 233 | 13.7 |
| Small files on one group for each writer; first minute of the long run | 63 / 191 | 213 (whole run) | 15.6 (whole run) |

With shared coordinators, even takes reached 0.5 to 1 s, although the CPUs were 42% busy. The batches'
plan blocks carry vectors, and arrive from 30 nodes at once; congestion of the coordinator's link is
the likely cause, and was not confirmed. Separate coordinators avoid it, but the product should pace
those takes.

**Wrong guess:** that the tail came from loading tiny segments over new connections. Refusals for
loading were too rare to explain it. The change that this guess suggested, the last row, shows
no gain beyond the noise. It also put all of a writer's small files in one group, which rebalancing cannot
split, so it was reverted after the run.

More bytes in flight gained nothing, because raw TCP is no faster: a receiver gets 510 MB/s from 37
senders, but 258 MB/s from 370.

In the long run, fetch workers and clients still had the build of the rehearsal, and search nodes one
from before the collapse. The fixes above concern only coordinators.

The long run lasted 280 s, on 543 machines with 90 search nodes. It loaded in 472 s and gave 1,698
batches an hour (101% of raw TCP) at 553 core-seconds each, with an editors' p99 of 156 to 191 ms. On
50M random vectors without blobs or batches, p50 and p99 were 56 and 156 ms.

## The second full run

It used one build, 25ead31, with shared coordinators and 66 search nodes. In between came the changes of
search-stalls.md, search-columns.md, search-scheduling.md and search-memory.md, and faster scans.

| | First | Second |
| --- | --- | --- |
| Search cores | 360 | 264 |
| Load, s | 472 | 334; the median loader took about 210 |
| Server core-seconds a batch | 553 | 327 to 367 |
| Editors' p50, ms | 63 | 28 to 32 |
| Editors' p99 in a steady minute, ms | 156, or about 1,000 with shared coordinators | 124 |
| Searches refused when the etcd leader was killed | 4,310 | 0 |
| Takedown p99, ms | 213 | 649 to 696 |

It used `--profile baseline`, 264 search cores, 370 workers, two
stored copies of each blob, and one machine for each job. It lasted 170 s with faults, and 60 s without.

| | With faults | Without |
| --- | --- | --- |
| Batches an hour | 1,715 | 1,840, which is 16.9 GB/s and 100% of raw TCP |
| Editors' p50; p99 | 32 ms; 124 ms in the second minute, after 14,934 refusals in the first 11 s | 28 ms; 792 ms |
| Takedown p50; p99 | 102 ms; 696 ms | 128 ms; 649 ms |
| Server core-seconds a batch, editors' share included | 367 | 327 |

No answer was wrong: 85 million rows were checked, 56 million blobs byte for byte, and 520 queries by brute force.

**Mistakes in the procedure.** The command that scheduled the warm-up and the run took 90 s to reach 509
machines, and 55 s had been allowed. So the warm-up, the raw TCP test, the restart of all workers without
the coordinator role, and the run itself began together. Five batch clients also had no route to many
workers at first. There was machine time left for only one more minute of load. A start barrier, and a
check of every client's routes before it, would have avoided both.

In the rehearsal, four writer processes were started at once with different `--start-at` times. Each
reads the table's progress when it starts, so the later three repeated old writes, and `report` found
that their versions did not match. Against the first writer's history, the same reads had no violation.
Those runs were discarded.

**Clocks.** An earlier run reported stale reads, only between editors and the writer's machine, whose
clock was about 132 ms behind. Raising the tolerance would have hidden real staleness too. The clients'
clocks are now set from one machine by round trips that do not involve pinrank, and measured again after
each run (at most 19 ms off). The writer's process also runs searches, which are checked with no tolerance.

## Batches that start together

In the final minute of load, the start of 60 batches raised the editors' p99 to 2 s for three seconds,
and to 0.7 s again after seven. Scan passes stayed short (0.5% above 16 ms), but rankings, takes and etcd
reads all slowed, on every coordinator. One coordinator was also just returning from its fault.

**First guess:** the 22,200 new connections. That does not explain the second peak. Its time is that at which
each batch starts its second slice of 128 queries. On one machine, a coordinator with ten jobs and 14 search
nodes in use received 440 MB in their first 2.5 s, and another burst at that slice, against 35 MB/s
otherwise. Hits were outside the reply budget, and each coordinator of the cluster had about ten jobs.

A coordinator now ranks one slice at a time ahead of its consumers. A slice whose rows are selected starts
at once, so no stream waits for another. The test limited the search nodes' replies to 150 MB/s without
loss, with 20 jobs and 440 searches/s, in alternating runs of 15 s:

| | Before | After |
| --- | --- | --- |
| Editors' p99, ms | 52, 63, 75 | 43, 36, 34 |
| Their p50 in the worst second, ms | 41, 33, 38 | 21, 20, 20 |
| First row p95, ms | 407, 731, 689 | 219, 364, 537 |

That link did not reproduce delays of seconds, so packet loss probably did the rest. **The change has not
run at full scale.** The reply budget also stops counting a take after 10 ms, so it does not slow down on
a congested link; that is the next thing to try.

## What those runs left open

- **The steady tail.** In 39 of 130 seconds the p99 exceeded 100 ms, often at 200 to 500 ms, which resembles
  TCP's retransmission timeout. Retransmissions were not counted.
- **The network's limit.** Raw TCP gave 15.5 and 16.8 GB/s on two different sets of machines, and the rate
  was flat from second to second. **Wrong guess:** shared links. The limit is [in each consumer](consumer-rate.md), and 120 of them received 37.9 GB/s.

## The third full run

One build, 9a1e125, on 500 machines. The tables below also have the rehearsal on 160 machines (16a24cc). An earlier rehearsal on 56 machines, with
1.5M rows and 4 jobs, had an editors' p99 of 42 ms, 105% of raw TCP and no failed request in any fault.

Each column is one run. All traffic starts together, straight after the load, and a tenth of the nodes are slowed throughout.
Every blob has two stored copies.

```sh
pinrank-bench machine ... --seed 52 --rows 50000000 --load-on-workers --duration 260 --oracle-samples 1 --tcp-duration 10 \
    --events pause:search,pause:fetch,pause:coordinator,slow:search,...,kill:etcd,capacity,overload \
    -- --replicas 2 --retain-versions 6 --retain-seconds 0 --search-memory 2000MiB
# The smaller run: --seed 41 --rows 2000000 --batch-jobs 12 --editor-rate 1320 --duration 60 --one-machine-duration 20
```

| Setup | 500 machines | 160 machines |
| --- | --- | --- |
| Rows; jobs; searches a second | 50 million; 60; 2,640 | 2 million; 12; 1,320 |
| Search nodes, in four groups | 96 x 8 cores, **only AVX2**: 72 Zen 3 and 24 Zen 4 | 8 x 4 Zen 4 cores with AVX-512 VNNI |
| Fetch workers | 253 x 1 core, and 90 on consumers' machines | 116 x 1 core |
| Consumers; coordinators; etcd members | 120 x 4 cores; 22 x 4; 3 x 5 | 24 x 3 cores; 5 x 4; 3 x 2 |
| Seconds to start and load; without faults; with events | 395; 260; 300 | 56; 60; 300 |

Times are milliseconds, and bold figures miss their limit. The batches' figures cover the whole run, faults included.

| Result | 500 machines | 160 machines |
| --- | --- | --- |
| Batches an hour; GB/s; share of raw TCP | 3,971; 36.6; 96% | 876; 8.1; 100% |
| Batches completed; failed; p95 | 591; 0; 66 s | 81; 0; 64 s |
| First row p95 | **2,319** | 511 |
| Share of raw TCP with one machine for each job, over 20 s | not measured | 104% |
| Server core-seconds a batch, editors' share included; those of the workers | 505; 44 | 121; 36 |
| Distinct rows in a stream; in all batches | 92%; 11% | 84%; 5% |
| Editors in the first 10 s | **2.5% refused** | p99 64 |
| Their p50; p99 in the other windows without faults | 49-84; **114-199** | 19-24; 45-60 |
| Takedown p99; maximum, without faults | 140; 235 | 46; 73 |
| Ingest commit p50; maximum | 4,892; 13,498 | 1,589; 2,390 |
| 12 faults of nodes: failed requests; lowest batch rate, against that without faults | 0; 103% | 0; 94% |
| Editors' p99; takedowns' p99 in those faults | 98-114; 79-156 | 45-80; 39-108 |
| etcd leader killed: failed requests; outage | 0; 460 | 0; 900 |
| Capacity a second; share of it answered at over 3 times that rate | 6,178; **89%** | 8,388; 100% |
| Refusal p99; takedown p99; editors' p99 from 2 s afterwards | 6; 182; 90 | 33; 56; 47 |
| Search cores, counting 0.4 for one without AVX-512 VNNI | **307** | 32 |
| Largest node; largest stream's buffers, MiB | 2,541; 255 | 2,518; 254 |
| Rows checked; blobs compared in full; queries by brute force | 396 million; 309 million; 125 | 78 million; 44 million; 28 |
| Wrong answers | 0 | 0 |

In the larger run, hosts took up to 62% of a search machine's CPU, and more before the faults than during them, which flatters
the rows that compare the two. Compaction had kept up with the load, so little of it ran beside the searches. Uniformly random vectors
have not run at this scale.

### Fitting it

The plan had 612 machines, but at most 500 were available. Two copies of the blobs need about 340 disks.

| Option | Judgment, without a trial |
| --- | --- |
| 300 workers and 60 search nodes | Disks 96% full, and 64 search nodes had already missed the latency |
| Workers on the search machines | 100 MB/s of blobs in the tunnel that every search waits for, and no disk left for row files |
| **Workers on 90 of the consumers' machines, with a fourth core** | Risks only the throughput, and raw TCP is measured on the same layout. A consumer reads 0.3% of its bytes from itself |

We expected 280 to 310 MB/s for a consumer with a machine of its own, and a miss with shared ones. They received 305, and raw TCP 316.

The machine time allowed one attempt of about 19 minutes. Results are collected only at the end, so a slow load would have lost everything; hence
`--deadline`. It cut the 300 s without faults to 260. The time then ran out before the stage with one machine for each job had reported, and the nodes' logs,
which were to be copied at the exit, were lost. So the analysis below has counters for each 10 s, but no slow-request traces.

### Why the editors missed

**The 96 search machines had no AVX-512.** We had chosen their number on the assumption that they would. They count
as 307 cores instead of 768. A rehearsal with 2M rows cannot show such a shortage: its searches have 2.6 parts.

| Observation | Reading |
| --- | --- |
| Capacity was 6,178 searches a second, so the load was 43% of it | The miss is in the tail, not the throughput |
| The p50 fell from 84 to 41 ms between 10 and 470 s, with about 350 segments throughout | **Wrong guess:** compaction or refitting. The search machines' mean steal fell from 8.3% to 2.0%, and its correlation with the p50 of 49 windows is 0.94, and 0.88 with the p99. Both also fall with time, so this does not prove the cause |
| In sampled windows before 220 s, 5 to 9 search machines lost over 25% to their host, beside the tenth that the benchmark slows | A group of 24 then has about four slow nodes. With 1 or 2 such machines, the p99 was still 86 to 114 ms |
| A search had 42 to 62 parts instead of 24. At 120 s, a node served 1,365 parts a second | Shedding splits a slow node's shards among the other groups. At the 1.3 ms a part measured earlier, that is about 1.8 of the 5.1 cores that a node used, so shedding feeds the delay that causes it |
| Coordinators retransmitted 930 segments a second at 120 s, and search nodes 18 | 0.7% of the coordinators' 134,000 messages a second. We do not know whether those were losses or spurious probes |
| The first two seconds had a p50 of 675 and 858 ms, 654 searches were refused in seconds 1 and 2, and the p50 passed below 100 ms only at 9 s | 120 streams start together on cold nodes. They are a tenth of all streams, so they probably also decide the first row's p95 |

### The other misses

Under overload, the first second admitted 11,071 searches, whose p50 was 976 ms, and the next four admitted only 2,413 to 4,832. From the sixth, it was 5,260 to 6,144.
Each of 22 coordinators starts with 384 permits, which together are 1.4 s of capacity; the limit then falls too far. With 5 coordinators this did not show.

An ingest commit of 66 MB took 4.9 s at the median, against 1.6 s on 160 machines. It has no limit in the target, and was not investigated.

### What to try next

1. Check the processors before the load, and choose the number of search nodes from them.
2. Give the replicas of one node's shards to few nodes, so that shedding adds few parts.
3. Start a coordinator's limit from its own recent concurrency, so that the sum does not grow with the number of coordinators.
4. Copy the logs during the run.
