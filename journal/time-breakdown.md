# Where the time goes

## The question before the fourth full run

One machine cannot hold 50 million rows with their 6.6 TB of blobs, and hides round trips, fan-out and the hosts' steal. Since the
[third full run](full-scale.md#the-third-full-run), the scan became continuous, a pin takes one catalog round trip, and a search is ranked once.
None of that has run on separate machines, and that run lost its logs.

**At full size, which phase is furthest from its limit, and what do the slowest 1% of searches, the first rows and the last loaders wait for?**

The smallest cluster that answers it has 350 workers, because of their disks, and 120 consumers, because each receives at most 0.3 GB/s.
32 search nodes of 8 cores stay within twice the target's cores on any processor. The run is as short as one whole batch and three events allow.

## The fourth full run

One run of ae1a69d, with the new tables of the benchmark, on 500 Zen 4 machines, the most that were available, so 18 of the 350 workers shared a consumer's machine. It had 32 x 8 search cores in
four groups, 10 x 4 for coordinators, 3 x 4 for etcd and 120 x 3 for consumers, and took 321 core-hours, of which 99 passed before the first command.
**It does not count:** it missed the batches', the editors' and the takedowns' rows, and the pause of a search node. No answer was wrong (83 million rows
checked, 64 million blobs in full, 123 queries by brute force). Hosts took 11 to 17% of each role's CPU on average, and up to 68% of one machine's.

```sh
pinrank-bench machine ... --seed 61 --rows 50000000 --load-on-workers --duration 80 --oracle-samples 1 --tcp-duration 8 \
    --events pause:search,capacity -- --replicas 2 --retain-versions 6 --retain-seconds 0    # search nodes: --search-memory 20GiB
```

CPU shares are means of the role's machines until the 90%, or over the 80 s without events. "Sending" is the kernel and the network's tunnel, which also receive.

| Phase | Took | Limit, and how it is counted | Half; 90%; last | Computing; sending; disk; stolen; waiting, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Load of 3.3 TB, two copies | 510 s | 157 s: a worker sends 9.4 GB and receives as much, at the 0.12 GB/s that one core moves | 252; 368; 509 s | Workers: 4; 34; 1; 14; 47 | Each commit for its turn, 8 s on average with the feed's; the rest presumably for the slower replica | **Faults.** 19 uploads were discarded after 95 to 191 s, and repeated through coordinators. The last three then met a 25 s stall of etcd, and sent their rows a third time |
| Rights feed over 70% of the rows | No longer than the load | | 275; 437; 510 s from the load's start | Search nodes: 11; 4; 0; 6; 78 | The table's write lock: the slowest tenth waited 49 s for it | It follows each loader's rows |
| First batch of 60 jobs | 92 s; 3,841 batches an hour over the run | 48 s, or 4,500 an hour: 33.2 GB each at the 41.7 GB/s of raw TCP on the same machines | 58; 72; 92 s | Consumers: 6; 42; 0; 14; 39. Workers: 4; 42; 1; 13; 40 | The consumer's tunnel, whose stages have one thread each; and for 7% of the time, a first row or the job's other machine | **Slower machines:** two of the last three had lost 45 and 54% to their hosts. The third had not; its partner is the likely cause |
| A batch's first row | | About 50 ms: two rankings in series, and six more round trips | p50 1,078; p95 2,319 ms | | Rankings behind the editors' | 120 streams start together on cold nodes |
| An editor's search, after the first 20 s | | 12 ms: two round trips of 3 ms, and 6 ms for a node to read its 0.5 GB of codes once | p50 85 to 132; p99 201 to 506 ms | Search nodes: 74; 7; 0; 11; 8. Coordinators: 21; 29; 0; 13; 37 | Its slowest of 26 parts; see below | **Slower machines:** 9 of the 32 search nodes gave 71% of the last replies |
| The same in the first 10 s | | | p50 395; p99 892 ms | | A part took 131 ms on its node, against 31 later | **More work:** segments that no query had fitted yet, and 60 batches that start together. Not separated |
| A takedown | | 15 ms: five round trips | p50 110 to 187; p99 199 to 454 ms | | Of the 111 ms that the logged ones took on the table's coordinator, 81 were lookups on the search nodes and 19 the commit | The same search nodes |

**The editors' search is furthest from its limit,** by 7 to 11 times at the median. The batches are within 1.2 times of theirs, and the load within 3.2.

### A search's 105 ms

Means from 20 to 60 s. The pin, at 17 ms, overlaps the ranking and is no longer the limit.

| Share | ms | Evidence |
| --- | --- | --- |
| A part on a healthy node | 31 | 25 queries shared each scan of a segment, so the nodes were near saturation. A thread scanned 1.1 billion pairs a second |
| The slowest part's node | About 35 more | The remainder. Nodes that lost 25 to 44% to their hosts or were slowed took 37 to 69 ms on average, and still did half of a healthy node's work, although every shard had four replicas |
| Outside that node's own timer | 38 (17 at p10, 77 at p90) | 382 slow searches that were logged on both sides. It includes the pacing of messages, 11 ms for 32 nodes, and the stolen machine's tunnel |

- A search had 26 parts where a group has 8 nodes, and 0.35 hedges.
- Compaction hardly ran: 676 segments became 524 in 120 s, and a compaction's commit took 39 s on average.
- Shards moved in every window but one, and from 60 to 90 s nodes refused up to 2.2 parts for each search.
- Building one kind of bitmap took 5.7% of a search machine, on the threads that also answer messages.
- The paused search node caused 353 refusals, because the waiting searches filled the coordinators' limit.
- Workers logged 5,700 attempts to repair files that had been deleted.

**Wrong guesses.** We expected 256 cores with AVX-512 to be half idle, because 8 cores of one machine serve twice a node's rate. These cores scan at less than half that speed.
We also took the coordinators' 76 MB/s during the load for lookups of IDs; they were the repeated uploads.

When etcd stalled, one member's machine was losing 55 to 70% to its host and had no idle time. The members lost their leader, memberships expired, and the other two
then sent up to 66 MB/s, presumably listings for the nodes' mirrors. etcd logs only errors, so we do not know that the slow member was the leader.

### The load's tail

A client abandoned an upload when its node missed one ping of 2 s, which a one-core worker under steal does now and then. That is cheap for a small write, and
cost these over two minutes each. An upload now waits for a further eighth of the time that it has run, so a real loss costs at most 12% more than before. A fixed longer
timeout would have delayed the failover of every upload. The gain has not been measured on separate machines.

## The question before the check with tiny blobs

Since that run, a search has one part for each node and chooses replicas by the latency that it observes, searches are
admitted in one queue for each token, and refits no longer hold up compaction. The gains come from a simulation and from one machine, which has
neither steal nor a tunnel.

**On the same 32 search nodes and 10 coordinators, how much of the ranking's 105 ms is gone, and what do the slowest 1% wait for now?**

The search tier has the same work with 16-byte blobs and paced jobs, so 20 workers and 6 consumers replace 470 machines.

## The check with tiny blobs

One run on 75 Zen 4 machines, for 49 core-hours, of the commit "Wake fewer tasks for a small search". It added `--blob-bytes 16 --batch-row-rate 8333 --buffer-mib 4` and the node option `--search-slice-blob-bytes 72000`. Editors' p99 was 153 to 209 ms, and 86% of the capacity of 5,554 a second was answered under overload. The search machines' mean steal was 11% again.
It is another set of machines, so the comparison is not controlled, and it has no blob traffic on the coordinators' links. Means are from 20 to 60 s.

| | Full run | This run |
| --- | --- | --- |
| Editors' p50; p99 of those windows, ms | 85-132; 201-293 | 61-78; 153-182 |
| The same in the first 10 s | 395; 892 | 110; 436 |
| Ranking, ms | 105 | 67 |
| A part on a healthy node, ms; queries in a scan | 31; 25 | 19-36; 11-22 |
| Outside the slowest node's own timer, p50 of the logged searches, ms | 38 | 17 |
| Parts; hedges for each search | 26; 0.35 | 11.4; 0.24 |
| Pin, ms | 17 | 17 |
| Search machines: computing; sending; stolen; idle, % | 74; 7; 11; 8 | 73; 6; 11; 10 |
| Segments after 10 and 60 s | 676; 609 | 618; 578 |

The target is still missed by 1.5 to 2 times, on twice its cores. What stands in the way, largest first:

1. **A healthy node's part takes about 30 ms,** five times its limit, and the machines are busy. Capacity was only 2.1 times the load. We first took a part for two cycles of the scan, from the mean
   number of segments; by Little's law it is about one. Its time hardly changed with the load, at an estimated 27 GB/s, so memory bandwidth may be the limit.
   Two groups of 16 nodes would halve the bytes of a cycle, and are untried on separate machines.
2. **Slow machines still decide the tail.** Seven nodes that lost over 20% did 11% of the work, and gave 59% of the last replies.
3. **Compaction still hardly runs under load:** a job took 41 s, and background threads had 5% of a machine. Segments of 250,000 rows would need 0.85 times the scan time of these.
   The search nodes were 80% idle during the load, which is the time to do it. Shards moved up to 33 times in a window. Since then, concurrent jobs go to different search nodes, which has not run on separate machines.
4. **Stalls of a coordinator.** The slowest searches of one coordinator had pins of 40 to 110 ms beside their rankings, and fired five to seven hedges at once.
5. **The first two seconds** had a p99 of 669 and 537 ms, and the third 273.

## The question before the comparison of routings

A part's time hardly depends on the load, so fewer rows on each node should shorten it. But that needs twice the parts, and each is another chance to meet a stalled machine.
One machine has neither the messages' cost nor the hosts' steal, and the simulation only assumes the lengths of the stalls.

**How long do hosts stop a virtual CPU, and one at a time or all together? With those stalls, is a search faster on 8, 16 or 32 nodes, and do earlier hedges, closer messages or another number of scan threads help?**

The same 75 machines are the smallest cluster with the target's fan-out and load. Eight variants take turns every 5 s in one run, so they meet the same hosts. Coordinators log every part of every search.

A first attempt gave no result, and cost 72 core-hours. Its load stopped at 215 commits, in a deadlock of the table's coordinator that the trial on one machine had not shown, and we looked only
when the load should have ended. The trial on one machine now uses a coordinator of four cores, and we look at the commits after 45 s. A second attempt was lost with the machine that controlled it.

## The comparison of routings

One run of cfc77840 with switches, on 75 Zen 5 machines, for 50 core-hours; the search machines' mean steal was 6%. Each variant had four periods of 5 s, and about 45,000 searches.
Times are milliseconds on the coordinators; the clients measured 8 more at the median. A search on 16 or 32 nodes prefers two or four groups, each for a fixed share of the shards.

| Variant | Parts | A part on its node, p50; p99 | The rest of a part, p50; p99 | Search p50; p99 | p99 of each period |
| --- | --- | --- | --- | --- | --- |
| **8 nodes** | 9.2 | 14; 37 | 4; 23 | 33; 70 | 65, 72, 75, 66 |
| 8 nodes, hedges at 0.8 of the usual age, three times the budget | 9.9 | 15; 39 | 4; 23 | 35; 77 | 75, 71, 89, 65 |
| 16 nodes | 17.5 | 10; 28 | 6; 27 | 35; 73 | 73, 79, 69, 71 |
| The same again (its switch for 7 threads was capped at 6) | 17.7 | 10; 29 | 5; 24 | 34; 70 | 74, 74, 66, 65 |
| 16 nodes, messages 100 µs apart instead of 200 | 17.4 | 10; 28 | 5; 24 | 32; 67 | 64, 69, 68, 66, 51 |
| 16 nodes, earlier hedges | 18.8 | 10; 34 | 6; 27 | 37; 84 | 95, 80, 63, 82 |
| 16 nodes, more weight on pending parts and less on delays | 17.6 | 10; 31 | 6; 27 | 36; 75 | 78, 79, 72, 69 |
| 32 nodes | 32.3 | 8; 26 | 9; 34 | 41; 85 | 85, 90, 86, 74 |

**Wrong guess:** we expected 16 nodes to halve a part. It fell by 4 ms, and the messages and the further chances of a slow node took that back. Earlier hedges only add load. The layout stays.

**Stalls are short.** A real-time thread on each CPU of 14 machines recorded every late wake-up. Two search machines lost 9 and 20% of their time, in stalls of 5 ms at the median, 20 at p99 and at most 70. The others lost at most 2%.
So a stolen machine is a slow machine rather than one that pauses, and a hedge after twice the mean latency comes too late for it.

The clients' p99 was 73 to 103 ms in the windows after the first, under all variants, and 126 in the first. Takedowns' was 123, and a first row's p95 1,122. Two causes remain:

1. **Slow nodes still get searches.** From 10 to 30 s, five nodes had 8% of the parts, and were the cause of 74% of the slowest 2% of the searches. Their parts took 33 to 46 ms at the median, or had
   a long tail, against 16 to 22, and three healthy replicas had time to spare. An estimate expires after 1 s, and one part whose filter excludes its segments can replace it.
2. **Batches that start together.** For 0.6 s a part took 33 ms instead of 14, and a quarter of the searches missed the limit. Later starts, on fitted segments, added 20 ms at the median. A scan of 10 searches is filled
   with 14 batch queries, and batches get a third of its cost on top of that.

## The question before the second comparison

**Does a steeper cost for outliers remove the slow nodes from the tail, and does a smaller share for batches hide their start without delaying first rows? Do the rows for faults and overload then hold?**

Both depend on the hosts' steal and on the fan-out, so it is the same 75 machines. Batches have 84 queries, so that all start together every 10 s.

## The second comparison

One run on 75 Zen 4 machines, for 68 core-hours. Several search machines and coordinators lost 50 to 60% to their hosts. Each variant had about 18,000 searches on five coordinators, in four or five periods of 5 s,
of which every other one began a batch. The steal fell during the run, so only large differences count.

| Variant, each added to the one above | Search p50; p99 | Over 100 ms | A part on its node, p99 | p99 of each period |
| --- | --- | --- | --- | --- |
| As before | 57; 144 | 8.6% | 62 | 156, 127, 147, 104 |
| **Outliers cost more; one probe at a time, every 2 s; one sample at most halves an estimate** | 51; 113 | 2.5% | 55 | 94, 118, 109, 117 |
| No filling of scans to 24, and batch queries in a scan are charged to the batches' share | 61; 155 | 13.5% | 88 | 169, 106, 158, 101 |
| 7 scan threads instead of 6 | 59; 142 | 9.6% | 79 | 141, 152, 120, 129 |
| 8 threads | 61; 154 | 13.1% | 81 | 176, 129, 153, 101 |
| 7 threads, on 16 nodes | 60; 169 | 14.6% | 72 | 169, 161, 192, 117, 87 |
| 7 threads, on 8 nodes, without the outliers' cost | 58; 154 | 13.7% | 84 | 147, 174, 150, 146, 82 |

The second row was kept. Its three changes were not timed alone; the last row suggests that the cost of outliers matters. With it for the rest of the run, the clients' p99 was 85 to 118 ms, and
seven faults of search nodes, coordinators and etcd met their limits. The slowest 1.5% were then spread over all nodes: none was last in more than 8% of them.

**Wrong guess:** we expected a smaller share to hide the start of batches. It made a part's p99 half as long again, for about three seconds instead of one. We do not know why; perhaps batch queries that find no
room cause scans of their own. More threads gained nothing, as [estimated](search-scheduling.md). So the queue and the threads stay as they were.

The first window's p99 was 532 ms, under the fourth row's settings. For two seconds the nodes were saturated, and a part took 70 ms. Each of the 120 streams ranks about 20 queries before its consumer needs them (an estimate from
its window, its read-ahead and the coordinator's next slice), on segments that are not yet fitted to any query.

## The question before the fifth full run

With tiny blobs the batches are paced, so their rows of the target cannot be judged, nor the faults of workers. Since the fourth full run, a job's machines take prefetched partitions from one list, a first row needs one ranking,
compaction keeps up with a load, and an upload survives a missed ping.

**With real blobs, do batches reach 90% of raw TCP and their first row in 1 s, also while a worker fails, and what do editors lose to that traffic?**

The layout is that of the fourth run, for the same reasons. We expect the editors' first window to miss unless the processors are Zen 5.

## The fifth full run

One run of 5c4693ef on 500 Zen 4 machines, laid out as the fourth, for 335 core-hours. It lasted 260 s with nine events, and then 30 s with one machine for each job. docs/benchmarks.md has its command and figures.
**It does not count.** It met the batches' rows and all seven faults that it had, and missed the editors', the takedowns' and the recovery from overload. Hosts took 9 to 14% of most roles' CPU, and **23% of etcd's**.

| Phase | Took | Limit, counted as above | Half; 90%; last | Computing; sending; disk; stolen; waiting, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Load of 3.3 TB, two copies, and the feed | 393 s (was 510) | 157 s | 225; 252; 393 s | Workers: 6; 41; 1; 16; 35 | Not separated; presumably the slower replica and the commit | **Slower machines:** the last three lost 29, 44 and 40% to their hosts, and were at most 5% idle. Each loader has a fixed share |
| First batch of 60 jobs | 82 s; 4,093 batches an hour over the run | 53 s, at the 37.9 GB/s of raw TCP | 55; 66; 82 s | Consumers: 6; 44; 0; 14; 36. Workers: 4; 46; 0; 13; 37 | The consumer's tunnel; 2% for a first row or the job's other machine (was 7%) | **Slower machines:** the last three lost 53, 39 and 30% |
| A batch's first row | | About 35 ms: one ranking and six round trips | p50 565; p95 919 ms | | Not separated | Not separated; with 60 streams on warm nodes, p95 was 293 ms |
| An editor's search, from 10 to 80 s | | 12 ms | p50 40 to 57; p99 81 to 150 ms | Search nodes: 69; 7; 0; 10; 14. Coordinators: 19; 28; 0; 14; 39 | Its slowest part, 34 to 52 ms; beside it the pin, 15 to 38 ms | **Waiting for etcd** in the two windows with 150 ms: the mean pin took 32 and 38 ms, and a member lost up to 64%. The ranking was only 3 to 6 ms longer than in the windows that met the limit |
| The same in the first 10 s | | | p50 110; p99 302 ms | Search nodes: up to 97% busy | A part took 36 ms on its node, against 15 later | **More work:** unfitted segments, and 120 streams that read ahead |
| A takedown | | 15 ms | p50 69 to 118; p99 118 to 368 ms | | Of the 148 ms that the logged ones took on the table's coordinator, 76 were the commit in etcd, 43 the lookup, 16 the queue and 12 the evidence | **Waiting for etcd.** From 100 to 180 s the p50 rose to 199 ms, while a coordinator lost 60%; the table's logged the most slow reads |

The batches are at their limit, the load within 2.5 times, and a search's median within 3.3 to 4.8 times (was 7 to 11). 99% of raw TCP includes repeated blobs that a consumer fetched only once, up to 6.5% of the rows.
Raw TCP was also 9% slower than on the fourth run's machines, and the gain in batches comes from the benchmark's consumer as much as from the servers. The two runs had different machines, so no comparison is controlled.

What stands in the way, largest first:

1. **Cold nodes in the first seconds.** Unfitted segments cost 1.2 to 1.3 times as much, and the batches' start doubles the queries, on nodes that have no such headroom. Neither a smaller share for batches nor more threads helped.
   Untried: ranking a stream's read-ahead only as fast as its consumer reads, and [a faster fit](scan-memory.md).
2. **The catalog, now that the ranking is short.** Of the searches and other reads that were logged as slow from 20 to 80 s, 49% had a pin of over 60 ms. A linearizable read needs the leader and a quorum, so one stolen machine delays all of them.
   A takedown makes three such calls in series. Untried: moving etcd's leadership, and a table's, away from a slow machine. etcd's machines were 44% idle, so more cores would probably not help.
3. **Recovery from overload.** From 2 to 10 s after it, the p99 was 161 ms, in a window whose mean pin took 33 ms. Admission now lets a queue of 500 ms build at capacity, to answer all of it, and 25 searches were refused after the end.
4. **132 cores.** Capacity was 7,176 searches a second on 256 cores. Half of that is only 1.4 times the load, so we did not try it.

Real blobs did not slow the ranking: from 20 s on it took 30 to 41 ms without overload, no more than with tiny blobs.

## The start of a stream

In the fifth full run the editors' median fell from 185 ms in the first second to 107 in the fifth, 70 in the eleventh and 42 after 20 s. When 60 streams started together on the same nodes, warm, it was 51.
So the nodes' coldness matters more than the burst. On Zen 5 it was the reverse: only the first second missed the limit, and a part then took 27 ms, against 21 in the next.

A stream with 64 KiB blobs reads under 5 queries a second. Counted from the code, it had about 21 ranked in its first second: its window, as much lookahead again, a plan block, and the coordinator's next slice.

| Change | Queries ranked in the first second, counted |
| --- | --- |
| The window starts at half its size, and grows by a quarter of the consumed bytes; the lookahead grows by an eighth of them, unless over 1.6% of the blobs recur | About 14 |
| Also, the limit of a slice's blobs rises in eight steps, so the first slices have 1, 2, 2, 2, 2 and 3 queries instead of 1, 4, 4 | About 11 |

A window of a quarter would rank no fewer, because of the plan block ahead of it, and would halve the blobs of a request again.

## The question before the check of the cold start

Since the fifth full run, a segment is fitted to text queries by anchors in about one scan, streams start slowly, etcd's leadership and a table's writes leave slow machines, and admission keeps its queue short.
One machine shows each mechanism, but has neither steal nor round trips, and holds only two of the 32 search nodes.

**Do the editors' first window, the takedowns and the recovery from overload now meet their limits on separate machines, and if not, what do they wait for?**

It takes the same 75 machines with tiny blobs: with fewer search groups, a search would have fewer replicas with which to avoid a slow node.

## The check of the cold start

One run on 75 Zen 4 machines, for 49 core-hours, with the first version of the anchors and `--buffer-mib 2`. The search machines' mean steal was 12%, and the worst 58%.

| | Result |
| --- | --- |
| Takedowns without events, p99 | **117 ms, which meets the limit**; a pin took 10 to 14 ms (was 15 to 38) |
| Editors' p50; p99 in the first window | 77; 299 ms. By second, the p50 was 146, 78, 96, 103, 86 and then under 70 |
| The same in the next five | 51 to 60; 103 to 122 ms |
| A part on its node; capacity | 19 to 23 ms; 5,497 a second. The fifth full run had 15 ms and 7,176, on other hosts and with refitted segments |
| Overload | 89% answered; takedowns 340 ms; editors 169 ms afterwards, while two etcd machines lost up to 64% |

- The first slow parts began exactly when a node rebuilt its anchors, four times and on the scan threads. It now does so once or twice, on another thread.
- 101 of the 1,460 slow searches that were logged in the first window had waited for admission. A token that returned to a coordinator had probably looked like a flood.
- etcd's leadership moved to a machine that then slowed down, and a limit of one move in 30 s kept it there.
- Of 669 slow searches from 20 to 60 s, 85% had a hedge, 19% a take, and 6% a pin of over 60 ms. Six nodes gave 56% of their last replies.

## The question before the second check

**With those three causes removed, does the first window reach the level of the later ones? Do anchors cost the steady state as much as that run suggests?**

Both depend on the hosts, so it is the same 75 machines. If a part still takes about 20 ms, the build from before the anchors runs on the same hosts afterwards.

## The second check

538a8342 and then 224d5393, which is little newer than the fifth full run's build, on the same 75 Zen 4 machines with the same seed, for 79 core-hours. One run each. These hosts were the worst so far:
an editors' machine lost 50 to 57% throughout, so that its searches were sent up to 57 ms late at p99, and the table's coordinator lost 57% in the first window.

| Windows of 10 s | Before | After |
| --- | --- | --- |
| Editors' p50, ms | 100, 81, 68, 67, 65 | 71, 63, 56, 53, 48 |
| Their p99 | 343, 257, 189, 262, 144 | 201, 173, 143, 178, 116 |
| A part on its node, ms | 45, 30, 25, 23, 21 | 27, 22, 20, 20, 19 |
| Mean pin, ms | 15 to 19 | 9 to 11 |
| Segments | 453 to 367 | 342 to 319 |
| Takedown p99; first row p95, ms | 330; 1,264 | 317; 832 |
| Searches a second during the ramp to capacity, and their p50 | 5,782; 618 ms | 5,275; 337 ms |

The older build ran second, and began with a third more segments, so not all of the gain is the code's. **Wrong guess:** that anchors had made the steady state slower than the fifth full run's 15 ms. These hosts did.
Capacity may be up to 9% lower.

**The target is missed, so we decided against a sixth full run,** which would cost 335 core-hours and could not count. What remains:

1. **The first second** had a p50 of 113 ms and a p99 of 268; the next four had 72 to 77. Its profile shows no one-off cost: the kernels' shares are those of the steady state.
2. **No headroom on slow hosts.** A part takes about a / (1 - load), and the load is over half of the capacity. In the steady state the residual kernel has 31% of a machine, the other vector loops about 25%, and 14% is idle.
3. **Takedowns stayed on a coordinator that lost 57%,** because compactions kept it [busy](slow-catalog.md). The first version, which moved all writes, met the limit on other hosts. A rule by the rate of commits instead of their duration is untried.
4. **The clients' own machines.** A search is timed from its scheduled arrival, so one stolen machine of four decides the p99 whatever the cluster does.

## The question before the check of slow starts

A window that starts at half its size has fewer blobs for each worker, and less slack for a late one. On loopback a consumer is not limited by its link, and tiny blobs are paced.

**Does the slow start lower a job's throughput when its machines are limited by their links?**

Four jobs on eight consumers, and 100 workers, which is the number from which a consumer's rate is flat. Both builds take turns.

## The check of slow starts

538a8342 and 224d5393 in turn, three times, on 114 machines, for about 37 core-hours. The table had 2 million rows with 64 KiB blobs, and a run lasted 60 s.

| | With slow starts | Without |
| --- | --- | --- |
| Batches, GB/s | 3.21; 3.01; 3.12 | 3.29; 3.30; 3.21 |
| Raw TCP just before, GB/s | 3.32; 3.31; 3.06 | 3.39; 3.31; 3.37 |
| Share of raw TCP, % | 97; 91; 102 | 97; 100; 95 |
| First row p95, ms | 273; 305; 327 | 197; 273; 516 |

**The new build moved 5% less, and less in each pair,** although its share of raw TCP is only one point lower. Most of the difference lies after the first 10 s, when the window is full, so the slower lookahead, which reuses fewer blobs, is the likelier cause.
We kept it, because users notice the wait before the cost. Its gain for editors was measured only together with the anchors. Untried: a client's later partitions could skip the slow start.

## The question before the last check

Anchors alone [cost capacity](scan-anchors.md), so a node now refits its segments after 16,384 queries, which is about 25 s into a run. Pins and etcd's leadership have changed since the faults last ran on separate machines.

**Do the late refits raise the editors' latency on machines with steal, and do the faults of etcd, a coordinator and a search node still meet their limits?**

The same 75 machines, with the release's code.

## The last check

One run of fda21def, the release's code, on 75 Zen 5 machines, for 45 core-hours. The search machines' mean steal was 4%, and the worst 39%. No answer was wrong (84 million rows checked, 20 queries by brute force).

| | Result |
| --- | --- |
| Editors' p99 in the seven windows | **91, 83, 82, 89, 73, 70, 67 ms: the first run that meets this row.** Their p50 was 35 to 46 |
| The first second alone | p50 59, p99 136 ms |
| Takedowns: p99; slowest | 82; 106 ms |
| First row p95 | **1,046 ms, against 1,000** |
| etcd's leader killed; a coordinator paused; a search node paused | No failed request. An outage of 480 ms; editors' p99 61; 72 |

The refits cost no visible latency: a part took 19 to 20 ms until 40 s, and 16 afterwards. These were the best hosts so far, so the run shows neither the gain over the previous build nor that Zen 4 would meet the row. An earlier run on Zen 5 had 126 in the first window, and 73 to 103 later.

## The question before the sixth full run

The last check reverses the decision above: the editors' and takedowns' rows can now hold with tiny blobs, and they have never run beside real blobs with this code. The slow start may also have cost the batches their rows.

**With real blobs, does the release meet every row but the cores?**

The layout is that of the fifth run, the smallest whose disks and links hold the job. On Zen 5 it has all 15 events. On Zen 4, where we expect the first window to miss, it has only the overload. Without AVX-512 we give the machines back before the load.

## The sixth full run

One run of fda21def, the release's code, on 500 Zen 5 machines, laid out as the fifth, for 350 core-hours. It lasted 380 s with all 15 events, and then 30 s with one machine for each job. docs/benchmarks.md has its command and figures.
**It does not count.** The editors' first window had a p99 of 101 ms, the loss of etcd's leader caused 154 refusals, and it had 256 search cores. Every other row was met.
We did not repeat it: another draw of hosts could pass the first window by chance, and would show nothing new.

| Phase | Took | Limit, counted as above | Half; 90%; last | Computing; sending; disk; stolen; waiting, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Load of 3.3 TB, two copies, and the feed | 313 s (was 393) | 157 s | 225; 258; 313 s | Workers: 6; 47; 0; 16; 32 | Not separated | **Slower machines:** the last three lost 26 to 37% to their hosts, and were at most 3% idle |
| First batch of 60 jobs | 70 s; 4,151 batches an hour over the run | 51 s, at the 39.5 GB/s of raw TCP | 53; 62; 70 s | Consumers: 6; 46; 0; 9; 40. Workers: 4; 49; 0; 9; 37 | The consumer's tunnel | One of the last three lost 45%. The other two lost 5%; their partners are the likely cause |
| A batch's first row | | About 35 ms | p50 287; p95 532 ms (was 565; 919) | | Not separated | Not separated |
| An editor's search, from 10 to 80 s | | 12 ms | p50 38 to 46; p99 83 to 94 ms | Search nodes: 70; 7; 0; 8; 15. Coordinators: 18; 32; 0; 5; 44 | Its slowest part, 34 to 41 ms; beside it the pin, 13 to 15 ms | Not separated; the worst search machine lost 40 to 48% |
| The same in the first 10 s | | | p50 46; p99 101 ms (was 110; 302) | | A part took 19 ms on its node, against 15 to 16 later | The first two seconds had a p99 of 140 and 107 ms, and the others 70 to 91 |
| A takedown | | 15 ms | p50 42 to 57; p99 110 ms (was 270) | | Not separated | Not separated |

The fifth run had Zen 4 machines and twice the steal under etcd, so these gains mix code and hosts. Only [the second check](#the-second-check) compares builds on the same hosts, and on one quiet machine the [anchors alone](scan-anchors.md) showed no gain.
Warm parts took as long as in the fifth run, so the first window, at 19 ms against 36, is where the two differ most. The batches kept their rows despite the slow start.

What stands in the way:

1. **Refusals after etcd's election.** Pins stalled for about 500 ms, and all 154 refusals fell in that second, when nodes also refused 0.25 parts for each search of the window, against 0.01 otherwise. Presumably the stalled searches resume at once, and admission takes that for an overload.
   It is not proven, and may be new with [the rule for floods](search-admission.md): the two runs with tiny blobs that lost the leader, one of them with this code, refused nothing.
2. **The first two seconds,** by 1 ms. The margin of the later windows is only 6 to 17%, so Zen 4 machines will probably still miss.
3. **132 cores.** Capacity was 9,401 searches a second on 256 cores. Half of that is 1.8 times the load, less than the 2.1 times with which the Zen 4 runs missed.

## The question before the search for the fewest cores

Since the sixth full run, nodes get [smaller quotas and attach more rows](search-quota.md#a-record-for-each-shape-of-filter), admission [tells a stall from an overload](search-admission.md), roles follow [one health verdict](health-verdict.md), and the faster pin is gone.
One machine shows their counts, but has neither round trips nor steal, and holds only two search nodes of the target's size.

**What do those changes gain on the same hosts, does the loss of etcd's leader still refuse searches, and on how few search cores do the editors' and takedowns' rows hold, also with random vectors?**

It takes the 75 machines with tiny blobs. Builds and numbers of groups take turns on them, and search machines are released as the groups get fewer.

## The search for the fewest cores

Five runs took turns on 75 Zen 4 machines. The last came after the seventh full run, on machines left from it, and alone has the [fix of the scan queue](bugs/searches-wait-behind-batch-backlog.md). No answer was wrong.

| Build | Search cores | Editors' p99 in each window without events, ms | A part, ms, in the last of them | Answered a second at saturation | Events |
| --- | --- | --- | --- | --- | --- |
| Before these changes (1487d84a) | 256 | 101, 71, 66, 62, 63 | 13.7 | 6,412 | |
| With them | 256 | 102, 63, 65, 58, 58 | 12.7 | 7,432 | etcd's leader: no failure. Overload: 89% answered, p99 101 afterwards |
| With them | 192 | 143, 86, 82, 79 | 16.4 | 4,957 | A killed search node: no failure, p99 73 |
| With them | 128 | 496, 317, 293, 132 | 31.8 | 2,863 | etcd's leader: no failure. A killed search node: 13,222 refusals |
| With them, random vectors | 192 | 649, 816, 724, 816 | 191 | 2,661 | Saturated throughout |
| a3d857fc, other hosts | 192 | 169, 95, 101, 87 | 19.5 | 5,445 | No fault failed a request; a cut-off search node gave a p99 of 375. Overload: 93% answered, p99 80 afterwards, 139 refusals in the next window |

- **On the same hosts,** second takes fell from 1.7% of the searches to 0.3%, and a part by 7%. The 16% at saturation mixes the quotas with the new admission, and is one run of each.
- **The loss of etcd's leader refused nothing,** in all four runs that had it, the full one included.
- **There is no number of cores on which every row holds.** The first window missed on all. The later windows hold on 256, are at the limit on 192, and miss on 128, where capacity is 1.1 times the load.
- **Random vectors saturate their 192 cores** at the target's load.
- The last run does not show a gain from the scan queue's fix: its hosts took 8% of the search machines' CPU, against 4%.

## The question before the seventh full run

With tiny blobs on 256 cores, only the first window and the overload missed, each by 2% or less. Both have [a cause that is now removed](bugs/searches-wait-behind-batch-backlog.md).

**With real blobs and all 15 events, does every row but the cores hold?**

The layout is that of the sixth run, the smallest whose disks and links hold the job. Without AVX-512 we give the machines back before the load.

## The seventh full run

One run of a3d857fc on 500 Zen 4 machines, for about 400 core-hours. docs/benchmarks.md has its command and figures.
**It does not count.** The first window had a p99 of 149 ms, the overload got 76% of the capacity and a p99 of 109 ms afterwards, and it had 256 search cores. Every other row was met, the loss of etcd's leader included.
So our belief above was wrong: the scan queue's backlog was a real bug, but not what made the first window miss.

| Phase | Took | Limit, counted as above | Half; 90%; last | Computing; sending; disk; stolen; waiting, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Load of 3.3 TB, two copies, and the feed | 457 s (was 313) | 157 s | 291; 301; 457 s | Workers: 5; 42; 0; 15; 38 | Not separated | **Slower machines:** the last three lost 27 to 33% to their hosts, and were at most 1% idle. The very last wrote 8 MB/s, against the median's 68 |
| First batch of 60 jobs | 62 s; 4,763 batches an hour over the run | 43 s, at the 46.1 GB/s of raw TCP | 48; 57; 62 s | Consumers: 6; 48; 0; 5; 40. Workers: 5; 52; 0; 10; 33 | The consumer's tunnel | Two of the last three share a machine with a worker |
| A batch's first row | | About 35 ms | p50 308; p95 731 ms (was 287; 532) | | Not separated | Not separated |
| An editor's search, from 10 to 80 s | | 12 ms | p50 33 to 38; p99 66 to 83 ms (was 38 to 46; 83 to 94) | Search nodes: 74; 7; 0; 4; 14. Coordinators: 20; 31; 0; 8; 41 | Its slowest part, 29 to 35 ms; beside it the pin, 13 to 16 ms | The node with the longest parts, 21 to 25 ms against a mean of 15, was a slowed one in five windows of seven |
| The same in the first 10 s | | | p50 40; p99 149 ms (was 46; 101) | | A part took 18.5 ms on its node | About 930 searches of the first 0.4 s took over 100 ms |
| A takedown | | 15 ms | p50 44 to 56; p99 102 ms (was 110) | | Not separated | Not separated |

The sixth run had Zen 5 machines and the faster pin, so the comparisons mix code and hosts.

What stands in the way:

1. **The first 0.4 s, whose cause we have not found.** Scans on several nodes took 100 ms at that moment, and the first second had a p99 of 231 ms. A window allows 264 slow searches, which is 0.1 s of traffic.
   Three guesses failed. The guests counted no page faults. On one machine, a scanner that no query has fitted took 16 ms against 13, and a pause before the traffic changed nothing.
   The second stage began on the same processes after a pause, with a p99 of 76, so the cause is tied to the first queries after a load.
2. **The overload's 76%.** Hosts took up to 62% of a search machine in that window, and up to 53% when the capacity was measured. With tiny blobs the shares were 89 and 93%. We have not separated the hosts from the admission.
   340 searches were refused in the first second afterwards.
3. **132 cores.** Capacity on 128 Zen 4 cores is 1.1 times the load, and a p99 of 100 ms took about 2 times. [In the scanner](scan-headroom.md), the fixed part of a cycle is at the memory's roofline, and the part for each query has no cost above 6% beside the kernel's 43%. We tried no other design.

One very slow worker also made coordinators `degraded` in turn, which moved their duties. No request failed through it. It was [fixed later](bugs/slow-worker-degrades-coordinators.md).
