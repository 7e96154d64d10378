# The tail on realistic traffic

Current figures are in docs/benchmarks.md, and later runs in search-capacity.md. Every figure here is one run on 46 machines with 108 cores: 14
search nodes of 4 cores for 10.5 million rows (5.3 cores a million), 4 coordinators, 16 workers, 18 paced batch
jobs with 16-byte blobs, and three slowed nodes. Each run starts straight after a load in 270 commits. Most had a
new set of machines, whose speeds differ, so only large differences count.

## Before

Commit af2f3f0 answered 1,300 to 1,500 of 2,640 searches a second, and refused the rest. Takedowns had a p50 of
95 ms and a p99 of 724 ms, and took up to 2 s in the first window.

**Wrong guess:** that hedges and routing caused it, as they had on the baseline traffic. The slow-request log
said `filter=700ms scan=55ms`. 40% of the search nodes' CPU compared strings, because each of 200 agency
filters repeated `rights_status = 'cleared'` on each of 260 segments, and the masks did not stay cached. With
one filter for all requests and nothing else changed, all searches were answered, at a p50 of 48 ms and a p99
of 93 to 314 ms. A paused search node then still caused 671 refusals.

## Each step

| Build | Answered a second at saturation | At 2,640 a second | Takedown p50, ms | What limited it |
| --- | --- | --- | --- | --- |
| af2f3f0 | 1,400 | 47% refused | 81 to 95 | Filter evaluation |
| Cached conjuncts (bfc6a0f) | 1,850 | 30% refused | 60 to 85 | The slowest node of each group queued 300 ms while 11 others idled, and its passes stayed at 14 queries |
| Routing by shard (145816c) | 3,290 | p50 112, p99 193 ms | 70 to 86 | The scan: 29% in tiles, 11% in transposing rows |
| Two-round-trip takedowns (711a576) and indexes fitted to queries (ab0a641) | 3,390 | p50 81 to 107, p99 250 to 320 ms | 38 to 50 | Reordering the masks of one-off filters (9 to 11%), and work for each query and segment (13 to 20%) |

Search nodes are 90% busy at any of these rates, because passes shrink when the load falls. Their CPU use says
nothing about their headroom; the queries in a pass do.

The last build (f780aad) also defers the masks of rare filters, damps the shedding between replicas, and compacts on
the workers. It ran for 360 s, which showed what the shorter runs had not: the table's shape decides the capacity.
While compaction replaced the 270 segments, the p50 was 60 to 300 ms and searches were refused. Once it had finished,
the same nodes answered 4,700 a second without a refusal (in two of three runs), and 5,060 to 5,670 at saturation. I
had sized the bursts for the earlier capacity, so they reached only 2.3 to 2.6 times the later one.

With 21 search nodes instead of 14, ten of the 13 fault rows were met, but the steady p99 was still above 100 ms, and
takedowns were slower. One of its four coordinators was slowed by 37%, which none of the other runs had.

## The four long runs

**The takedown row is met. The editors', memory and overload rows, and most fault rows, are missed.** No answer was
wrong: each run checked 80 million rows or more, and 108 queries by brute force.

Each cluster has 10.5 million rows, 14 search nodes of 4 cores (the target's 5.3 cores for each million rows), 4
coordinators of 3 cores, 3 etcd members, 16 one-core workers and 9 client machines. Blobs have 16 bytes and 18 batch
jobs are paced, so these runs do not measure throughput. Four separate clusters ran at the same time. Run B has
`--row-order shoots`, and run D has 21 search nodes. Hosts took up to 25, 26, 54 and 41% of a machine's CPU.

```sh
pinrank-bench machine ... --seed 11 --rows 10500000 --blob-bytes 16 --batch-jobs 18 --batch-row-rate 5200 \
    --buffer-mib 8 --oracle-samples 12 --events pause:search,pause:fetch,pause:coordinator,slow:search,...,kill:etcd,burst:1.8,burst:5 \
    -- --replicas 2 --retain-versions 6 --retain-seconds 0 --search-memory 2500MiB
```

Times are milliseconds, and bold figures miss their limit.

| | A | B | C | D, 8 cores a million |
| --- | --- | --- | --- | --- |
| Searches refused in the first 10 s, in which all batches start | **45%** | **44%** | **53%** | **15%** |
| Editors' p50; p99 in the windows from 20 to 60 s | 93-109; **262-383** | 166-207; **0.5 to 3% refused** | 83-97; **219-320** | 54-68; **158-320** |
| The same in two windows after compaction, with a worker killed | 44-54; 109-235 | 46-49; 128-160 | 45-46; 106-113 | 46; 114-122 |
| Takedown p99 in the first 60 s | 124 | 102 | 118 | **226** |
| Batch first row p95 | **1,721** | **1,558** | **1,512** | **2,038** |
| Work done / work asked for | 1.09 | 1.08 | 1.08 | 1.13 |
| Largest search node, MiB | **5,382** | **6,452** | **5,403** | **4,755** |

Each fault's cell has the editors' p99, or the number of failed searches, and then the takedown p99. No write or
batch failed, and the paced batches lost at most 3%.

| Fault, in the order of the run | A | B | C | D |
| --- | --- | --- | --- | --- |
| Search node paused | **8,394 failed**; 252 | **2,875 failed**; 117 | **8,890 failed**; 191 | **302**; 199 |
| Worker paused | **2,374 failed**; 156 | **1,283 failed**; 110 | **507 failed**; 94 | **394 failed**; 333 |
| Coordinator paused | **2,573 failed**; 97 | **2,976 failed**; 419 | **2,459 failed**; 215 | **299**; 293 |
| Search node at half speed | **213 failed**; 131 | **520 failed**; 153 | **487 failed**; 98 | 163; 103 |
| Worker at half speed | 250; 88 | **491**; 71 | 228; 95 | 109; 114 |
| Coordinator at half speed | **337**; 90 | **537**; 96 | 233; 80 | 140; 211 |
| Search node cut off | **317**; 76 | **3,180 failed**; 173 | **463**; 101 | 211; 171 |
| Worker cut off | 245; 75 | **262**; 66 | 213; 68 | 150; 137 |
| Coordinator cut off | **80 failed**; 320 | **330**; 124 | **20,110 failed**; 160 | 183; 330 |
| Search node killed | **273**; 149 | **347**; 281 | **24,596 failed**; 257 | 149; 89 |
| Worker killed | 235; 74 | 160; 72 | 113; 63 | 122; 95 |
| Coordinator killed | 235; 183 | **188 failed**; 178 | **445**; 343 | 238; 205 |
| etcd leader killed: failed searches; outage | 0; 960 | **5,686**; 1,320 | **13**; 1,540 | 0; 1,660 |

| Largest burst | A | B | C | D |
| --- | --- | --- | --- | --- |
| Offered; answered a second | 13,200; 5,671 | 13,200; 5,062 | 13,200; 5,475 | 18,500; 5,336 |
| Offered / capacity | 2.3 | 2.6 | 2.4 | 3.2, of which 92% is answered |
| Refusal p99; takedown p99 | 63; **268** | 95; 132 | **440**; 180 | **279**; **477** |
| Editors' p99 from 2 s afterwards | **158** | **143** | **224** | **142** |

## Seventeen seconds without an answer

In one run, a compaction of a few ingest commits changed the shards' sizes, and several shards moved. Both owners of the
new segment began to load about ten large segments each. The new one, too large to skip the queue of loads, waited behind
them. Its preload timed out after 1.6 s, the commit went ahead, and every search then needed a segment that no node had.
The slow-request log showed it in one line: `load=17.1s`.

The preload listed the displaced segments before the new one, although their previous owners still serve them. It now
sends the new ones first, and the displaced ones only afterwards. A node can also have a queue from an earlier change,
so a compaction, for which no client waits, now allows its preload the full 20 s whatever its size. **Neither change
has run on many machines.** An upsert above 2 MiB can still be committed while both of its owners have such a queue;
closing that needs a priority in the node's queue of loads.

## Mirrored against scattered replicas

Both ran on the same machines with the same seed, at 2,640 searches a second. Mirrored means that one node of the
second group holds all the shards of a node of the first.

| Window of 10 s | Mirrored: refused; p50, ms | Scattered: refused; p50, ms |
| --- | --- | --- |
| Steady | 0; 86 | 0; 81 |
| A search node paused | 9,840; 395 | 2,182; 137 |
| A search node at half speed | 2,096; 217 | 0; 108 |
| A search node killed | 12,219; 3,286 | 304; 156 |

The last row overstates the difference: the experimental assignment moved most of a group's shards when its
size changed.

## What the method changed

- **Read-ahead.** With 16-byte blobs, a paced stream's 256 MiB buffer held its whole batch. All takes then fell in
  the first 20 s of each batch, where they raised the coordinators from 50% to 85% busy, and none came later.
  Large blobs would not allow that, so all runs after the first two used `--buffer-mib 8`.
- **Faults start 1 s into their window.** A write scheduled just before a fault was otherwise charged to the steady
  window before it.
- **Capacity needs its own burst.** With a single burst, the share of capacity answered was 100% by definition.
- **Separate roles find their own faults.** The first build that sent loads straight to the workers took 106 s
  instead of 28. I guessed that one-core workers encoded too slowly. In fact each such write waited 10 s and
  failed, because a node with only the fetch role saw no other worker. Local clusters give every node all roles.
