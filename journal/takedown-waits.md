# What a takedown still waited for

## Problem

At 50 million rows a takedown's p50 was 35 to 45 ms, but single ones took 200 to 1,057 ms after a load, and up to 299 ms later.
The limits are 150 ms at p99 and 500 ms at most. In the main job the workers are saturated, so any wait for one would miss them.

The logs could not say why. Slow searches used up the limit of 20 lines a second, and a forwarded write had no phases, because its task
was created before its trace became current. Both are fixed. Most causes below were found by reading.

## Causes

| Wait | Change |
| --- | --- |
| The first predicate on a column read it from every row file of each node. The two slowest takedowns of one run match the first delete and the first update by predicate | Predicates are evaluated on [filter codes](filter-codes.md) where those exist |
| Predicates used the lane of batch scans: the bulk connection, and no hedge for 2 s unless pings were late | They have their own interactive lane |
| A predicate first read the head and its request record, 11 to 17 ms on those machines, and needed a bulk permit | It starts from the newest known version, like a write by ID. A repeat looks for its record after 200 ms |
| The first update on a coordinator, and the first read of its patch on each search node, read the value key from a worker | A node that follows a table keeps its key cached |
| A compaction that overlapped a feed inherited its patches. Their bitmaps made the log entry a file, which the queue uploaded and every node read, and their values were not preloaded | Entries stay in the catalog up to 64 KiB instead of 16, and the patches are preloaded |
| A compaction of patches put 16 segments' bitmaps in one entry, and committed after a preload timeout that is meant for takedowns | Its commits are divided by size, and wait up to 20 s for the preload |
| A coordinator's first write read the table's ID and connected to the table's coordinator | The maintenance loop does both |
| Each compaction job made another worker watch the table for over a minute. With 400 workers, etcd would send every commit to most of them. Not measured | A worker leaves a table after 4 s, and stops watching the assignment of shards after 10 to 20 s |
| A large write through a coordinator shared the client's connection with its takedowns. Not measured | It has its own |

**Wrong guess:** that an inline limit of 32 KiB would do, since a segment's bitmap has 16 KiB. The new log line showed two larger entries in the
first 6 s after a load: each inherited patch has its own bitmap. Rewriting such a job instead would have wasted a load on two search nodes.

## Measurements

One machine with 4 hardware threads, 400,000 rows, two search nodes that keep rows in files, and 10 takedowns a second of all
four kinds for 15 s straight after the load. One run each, and the old build ran beside a compiler, so only large differences count.
The changes were not timed one by one.

| Fault | Before: p99; maximum | After |
| --- | --- | --- |
| All workers stopped for 12 s | 11.6 s; 11.9 s | 11 ms; 13 ms |
| One search node stopped for 400 ms of every second | 250 ms; 347 ms | 88 ms; 102 ms |

In the second row one node has all rows of its group. A request with a single part is hedged only when a ping is late.

These runs had the machine's threads to themselves. The newer build also prepares more filter columns at load, and schedules scans differently.

| Load | Before: p99; maximum | After |
| --- | --- | --- |
| 1.2 million rows during compaction, with 100 searches a second and an ingest every 2 s; two alternating runs | 337; 501 ms and 235; 368 ms | 20; 22 ms and 29; 30 ms |
| 400,000 rows, with 2.5 times the searches that the cluster answers; one run | 1,264; 1,497 ms | 56; 84 ms |

No log entry needed a file in the newer build.

On virtual machines with 32 search nodes, one run had all changes but those for inherited patches and large writes. Without a fault, the p99 was 103 ms and
the maximum 160 ms; the run before the changes had 219 and 1,057 ms. The p50 of predicates fell from 55 to 35 ms, and the p99 under overload was 59 ms. The slowest
takedown began just after a compaction's log entry had needed a file. Blobs had 16 bytes, so the workers were not saturated.

## Writes while a coordinator is paused

An audit saw upserts wait 6 to 8 s. The recorder reproduced 4.2 s, and the log of that write showed a `CONFLICT`. Three waits of 2 s could follow each other:

1. The client did not hedge an upsert or a merge, so it waited until a ping timed out.
2. The next coordinator forwarded the write to the paused one, failed over, and was refused. It then waited for the first execution, until
   that connection was closed, and answered `COMMIT_UNKNOWN`.
3. The client took that for a failure, and repeated the write on the paused coordinator.

The second wait predates [fences](write-conditions.md). A fenced refusal stops every execution, so the coordinator and the client now return it at once. For that,
`CONFLICT` and `SNAPSHOT_EXPIRED` that a search node or a worker gave to one attempt become `UNAVAILABLE`. Upserts and merges below 8 MiB are hedged. In 6 pauses and 3
cut-offs from etcd, the longest write then took 0.32 s, of which 0.25 s is the probe.

The probe of a forwarded write of over 1,024 rows could take 10 s, because a loader's saturated link delays the reply. The sender now tells the two
cases apart by its own catalog reads, and fails over after 2 s if none of them was late. This was tested on a simulated clock only.
