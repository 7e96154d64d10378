# What limits a search node on realistic traffic

Current figures are in docs/benchmarks.md. With [assigned shards](search-placement.md), no search waited for a move or a
compaction any more. The tail stayed, so these runs looked for what else holds it.

## Rehearsals

44 machines: 10 search nodes of 8 Zen 5 cores in two groups, and 6 coordinators of 4 cores. Each run sent 2,640 searches a
second with every realistic trait, beside 60 paced batch jobs with 16-byte blobs, straight after the load. 15M rows are the
target's 5.3 cores for each million. One run each, so only large differences count. No answer was wrong.

| Build | Rows | p50; p99 of the windows, ms | Refused in the first 10 s | Largest node, MiB | What changed |
| --- | --- | --- | --- | --- | --- |
| 0c15893 | 15M | 158-193; 245-436 | 15,003 | 3,387 | Assigned shards. Two batches starved and failed |
| 82398a9 | 15M | 75-102; 146-199 | 6,464 | 4,309 | A compaction job for each search node, and filter columns encoded at load |
| f0c0ff9 | 7.5M | 20-38; 49-90 after a first window of 486 | | 2,864 | [Clusters](scan-clusters.md), and half the rows |
| f0c0ff9 | 15M | 57-86; 122-247 | 5,907 | 4,469 | 7 scan threads, and message batches twice as far apart |
| 0c285b2 | 15M | 54-79; 116-213 | 1,498 | 3,349 | Shedding only above 20 ms, paced repeats, and patches folded in the background |

With 7.5M rows, the four faults of that run's search nodes and coordinators had no failed request and a p99 of 51 to 132 ms,
and takedowns had a p99 of 86 ms. So routing meets its rows when the scan has headroom.

## The scan is the limit

A pass over 3M rows takes about 0.35 ms of wall time for each query. A group gets 1,320 queries a second, so that is half of a node's time before
batches, one slowed node or a fault. Passes then grow to 100 queries and 40 to 50 ms, and a part waits for about two.

**Wrong guess:** that small segments were the cause, as on 46 machines (realistic-traffic.md). In the first run only two compaction jobs ran, a node had 75 to 90
segments, and 357 segments became 274 in 150 s. More jobs halved the p50. But in the last run a query cost the same before and after compaction.

Message handling is the second cost: 18 to 22% of a search machine, about 1.3 ms a part, spread over allocation, copies and work for
each segment. Sharing resolved segments among concurrent parts addresses it, and was not timed by itself.

## Smaller causes

| Symptom | Cause | Change |
| --- | --- | --- |
| The first 3 s stalled, and memory peaked at over 4 GiB | The first query folded the rights feed into every segment's filter codes, on the threads that handle messages | Patches are folded in the background |
| A search had 7 or 8 parts where a group has 5 nodes | Noise of a few milliseconds passed the shedding factor | No shedding below 20 ms. Near capacity every node is above that, and a search still has about 9 parts |
| 896 searches were refused just after an etcd election | The first commit outdated every search that had waited, and all were ranked again at once | At most 32 repeats run at once. The next run had no failure |
| 3.6 to 5% of searches need a take, against a goal of 2% | Probably filters on dates, whose matches lie on few nodes, beyond the number of hits that a node attaches | None. A node could scale that number by its own share of the matches |

## 50 million rows

Two runs of 668eb5e, with 34 and 64 search nodes; each had 8 Zen 5 cores, in two groups. Blobs had 16 bytes, and 60 jobs were paced.
For the first time no request failed in any fault. Times are milliseconds, and bold figures miss their limit.

| | 34 search nodes, 10 coordinators | 64 search nodes, 14 coordinators |
| --- | --- | --- |
| Search cores; those that the nodes used | **272**; 195 | **512**; 327 |
| Segments after 10 s; about 320 remain after compaction | 687 | 324 |
| The first 10 s, in which all batches start | **10% refused** | p99 **372** |
| Editors' p50; p99 in the windows from 10 to 30 s | 116-121; **205-296** | 48-49; **108-142** |
| The same from 30 to 60 s | 104-120; **199-235** | 43-46; 85-93 |
| Takedown p99; maximum in the first 60 s | **343**; **938** | **265**; 305 |
| Batch first row p95 | **2,720** | **1,410** |
| Longest gap in a batch | 26,574 | 1,613 |
| Parts; takes for each search at 50 s | 34; 0.020 | 38; 0.025 |
| Work done / work asked for | 1.07 | 1.09 |
| Largest search node, MiB | **3,164** | 2,607 |

No search, write or batch failed during any fault, and the paced batches lost at most 7%. Each cell has the editors' p99 and then the takedowns'.
All batches start again every 60 s, which coincides with the faults of search nodes and of etcd.

| Fault | 34 search nodes | 64 search nodes |
| --- | --- | --- |
| Search node paused | **357**; 168 | 117; 96 |
| Worker paused | 156; 112 | 92; 92 |
| Coordinator paused | 203; 368 | 82; 94 |
| Search node at half speed | 144; 74 | 107; 79 |
| Worker at half speed | 203; 131 | 83; 163 |
| Coordinator at half speed | 126; 101 | 91; 83 |
| Search node cut off | 171; 120 | 117; 160 |
| Worker cut off | 140; 109 | 85; 299 |
| Coordinator cut off | 102; 104 | 80; 99 |
| Search node killed | **407**; 268 | 147; 132 |
| Worker killed | 201; 224 | 109; 131 |
| Coordinator killed | 98; 95 | 97; 85 |
| etcd leader killed: outage; editors' p99 | 1,260; 1,100 | 2,740; 4,429 |

| Searches at 3.1 times capacity | 34 search nodes | 64 search nodes |
| --- | --- | --- |
| Capacity a second; share of it answered | 5,510; 99% | 7,796; **88%** |
| Refusal p99; takedown p99 | 96; **284** | **10,631**; **364** |
| Editors' p99 from 2 s afterwards | 96 | **8,126** |

In the larger burst, 27,637 searches timed out after 10 s. The four client machines sent over a second late, so that run does not
show whether they or the cluster queued them.

| Observation | Reading |
| --- | --- |
| With 34 nodes, the p50 was 104 to 121 ms while 687 segments became 320 in 70 s, and 50 to 57 ms in the last windows without a slow search node | So the shape of the table, or the work of compacting it, does matter at this size. The rehearsal did not show it |
| With 64 nodes, the rights feed took 82 s instead of 35, and compaction had ended before the run | The two first minutes are not comparable. We do not know why the feed was slower |
| With 64 nodes, a pass has 7 queries and takes 4.4 ms, but a ranking takes 33 ms | The scan is no longer the limit. Message batches to 32 nodes leave about 11 ms apart, and a search waits for the slowest of 38 parts. Four groups of 16 nodes should do better, and were not tried |
| With 64 nodes, each fault of a search node has 1.6 to 1.8 times the work asked for, and the next windows 0.9 | **Wrong guess:** hedges. Paced batches start together every 60 s and rank most queries early, and the order of events put those four faults there. So no later start of batches was measured without a fault |
| A search has 28 to 35 parts in a group of 17, and 37 to 43 in a group of 32 | Near capacity, delays are above the 20 ms below which nothing is shed. The extra parts then cost capacity |
| The controller makes 1 to 13 moves in every steady window of 10 s, and never settles | Probably the hosts' steal, up to 45%, changes measured speeds by more than the 8% that starts a move. No search waits for a move, but each costs a load and an optimization |
| With 34 nodes, one batch waited 27 s for a row | Probably batch passes, which get as little as a ninth of a saturated node, in the first minute |
| The p99 is highest in the window after a paused or killed search node returns: 357 and 407 ms with 34 nodes | Probably it is asked while it is still loading or catching up: refusals by nodes rise to 0.2 and 1.3 a search |

## Half of the search tier

A rehearsal with fewer rows has fewer parts for each search, which hides the tail. Two groups of 16 nodes with 50M rows, 10 coordinators
and half the traffic load each machine as four groups would, for 40 to 50 core-hours a run. Batch slices were cut as for 64 KiB blobs.

### Batches rank only a second ahead

Slices grew to 128 queries, which a job with blobs consumes in 30 s. So 120 streams that start together asked for 20,000 queries, and for 12 s
every pass alternated with a batch pass: the editors' p50 rose from 43 to 58 ms, and their p99 from 85 to 120. A slice now has at most 256 MiB of blobs,
which is 4 queries. The work in the windows in which batches start fell from 1.6-1.9 times what was asked for to 1.1.

Two rules were rejected untried. Growing a slice only while its consumer waits fails at the start, when every consumer waits. A length that follows the
consumer's rate never grows if one ranking takes longer than the horizon.

### Variants

They took turns every 5 s in the first run. Cells are the mean p50 and the median p99 of their seconds, in ms. Compaction ended at 90 s.

| Variant | 10-30 s | 30-60 s | 60-90 s | 90-120 s |
| --- | --- | --- | --- | --- |
| Unchanged | 67 / 123 | 59 / 110 | 50 / 106 | 43 / 78 |
| No shedding | 58 / 123 | 57 / 107 | 51 / 100 | 44 / 73 |
| **Messages 70 instead of 350 µs apart** | 55 / 102 | 45 / 87 | 43 / 82 | 36 / 63 |
| A batch time slice of 1 instead of 3 ms | 65 / 105 | 55 / 108 | 43 / 76 | 42 / 73 |
| A node is late after 1.4 instead of 2 mean latencies | 59 / 107 | 56 / 104 | 63 / 153 | 43 / 79 |
| All four | 64 / 116 | 65 / 116 | 57 / 110 | 46 / 90 |

Each message batch had waited in proportion to the previous one, about 10 ms, although a coordinator's mean rate was near the limit
only under overload. The limit is now a token bucket, at 200 µs a message.

**Wrong guess:** that takes were too rare and too short to move a p99. After compaction, 160 of the 477 logged searches above 85 ms had a take, and 85 a
[second round](search-quota.md). The slowed nodes gave the last reply of about a third.

The first second had a p50 of 850 ms, all of it inside scan passes. **Wrong guess:** page faults of the scan's own buffers. The first filter on keywords
read every row file on 70 threads, which starved the scan.

### Shedding by the mean delay

The second run, on 81 machines, compared ways to shed in five successive periods. Cells are as above.

| Variant | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 52 / 100 | 49 / 104 | 50 / 95 | 59 / 131 | 46 / 109 |
| No shedding | 79 / 147 | 61 / 115 | 59 / 107 | 63 / 165 | 54 / 108 |
| **Only by a node's mean delay, with factors 0.15 higher** | 51 / 92 | 49 / 84 | 43 / 75 | 45 / 86 | 45 / 90 |
| Earlier hedges | 50 / 97 | 52 / 104 | 48 / 93 | 46 / 102 | |

So shedding stays, although the first run had not defended it. The committed factors, 1.1 to 1.7, are lower than those measured here:
1.25 to 1.85 gave the simulation a p99 of 174 ms and 1.15 to 1.75 gave 151, against its limit of 150. They give 137.

### The first second

With 12.5M rows on 2 x 6 nodes, the first second's p50 and p99 were 63 and 142 ms with batches, and 28 and 58 without. Throttling the batches' takes and
turning off their hedges gave 47 and 109. Each stream had planned its whole buffer at once, so a stream with blobs now starts with a short plan that grows as it is consumed.

### Groups of 24

With all of this, 2 x 24 nodes and 12 coordinators had a p99 of 86, 75, 133, 69, 71 and 66 ms in the first six windows, a p50 of 31 to 38, a first row
p95 of 892 ms and a takedown p99 of 74. The 133 came from one stall of about 130 ms on many nodes at once, whose cause we did not find.
That chose the 96 nodes of [the full run](full-scale.md#the-third-full-run).
