# Loads and compaction on many nodes

## Problem

A load passed through the coordinators, so 50 million rows loaded only after every worker had been made a
coordinator and restarted. One coordinator compacted 15 million rows in 195 s, one job after another.

## Loads

| Option | Result |
| --- | --- |
| The client builds packs and writes every replica | Not built. The client sends each byte once for each replica, needs the placement map and S3's keys, and the commit would trust its blob handles |
| The client sends packs to workers, and rows with signed handles to a coordinator | Not built. Several nodes would write into one upload, but fences, tombstones and the blockers of an erasure all assume one owner |
| A worker serves `DoPut`, and forwards the commit as a coordinator does | Chosen. It needs no new trust or stored state, the worker keeps one replica itself, and the client sends each byte once |

The client asks a coordinator for three random workers and takes the first to answer a ping.

Two mistakes:

- At first every large write went to a worker. A fault test that kills workers during an open stream then
  failed: a stream that can be read once cannot be repeated, so a worker's death had become a failed request.
  Now only repeatable writes go there, and Python treats rows in memory as repeatable.
- A node with only the fetch role does not watch the members, so without a store it saw no other worker.
  Every direct load waited 10 s and fell back to a coordinator: 10.5 million rows took 106 s instead of 28 s.
  The tests had used a directory store, and `cluster up` gives every node all roles. A worker now starts the
  watch at its first upload.

## Compaction

| Option | Result |
| --- | --- |
| Another node executes the whole write, commit included | Not built. Each such commit can fail a takedown's transaction, and makes its lookup depend on a segment whose IDs the table's coordinator does not know |
| Search nodes rewrite their own segments | Not built. It takes CPU time from exactly the nodes that editors wait for |
| A fetch worker writes the output; the table's queue commits it | Chosen. The worker keeps its upload open for as long as the call lasts, so a cancelled job fences it |

Search nodes must still index every output, so their number limits the concurrent jobs. The divisors (4 in
the background, 2 for `compact`) were chosen, not tuned. Updates are not delegated: a narrow one is a
[patch](column-patches.md), and one that changes vectors or blobs still copies its rows on one node.

## Measurements

20 nodes with all roles on one 32-core AMD EPYC, with the commit before and the first version of this change
alternating three times. `python -m benchmarks.compaction --rows 2500000` purges 20 segments beside 100 searches and
5 deletes a second.

| | Purge, s | Search p99, ms | Delete p99, ms |
| --- | --- | --- | --- |
| One job at a time on the coordinator | 15.28, 5.46, 5.44 | 16, 18, 17 | 18, 20, 15 |
| 10 jobs on nodes that also search | 2.21, 1.88, 1.87 | 745, 388, 394 | 47, 37, 60 |

That is 2.9 times as fast, against a target of 5, and it costs editors far too much. So only nodes with no other
role now take jobs, and a cluster without any works as before. We did not separate the rewrites' share of that delay
from the indexing's, and have not timed a purge with dedicated workers. On 46 machines with 16 such workers, background
compaction committed 3 to 5 jobs in 10 s, against 1 to 2 before, and editors missed their p99 in both cases.

The same runs timed `python -m benchmarks.fetch ingest --rows 20000 --runs 1` on 4 nodes, in GB/s. The first run of the
earlier commit timed out. On one machine there is no detour to save, and one stream stays at half of the disk (target 80%).

| | Plain files | 1 stream | 4 streams | `pinrank import` |
| --- | --- | --- | --- | --- |
| Through a coordinator | 3.52, 3.26 | 1.91, 1.70 | 2.73, 2.48 | 1.60, 1.81 |
| Straight to a worker | 4.04, 3.71, 3.28 | 1.93, 1.88, 1.74 | 2.18, 2.09, 2.22 | 1.69, 1.51, 1.61 |

Four streams lost about 17%, probably because random choices put several on one node, whose peak memory rose from about
315 MiB to between 487 and 699. Those streams can be read only once, so they now go through the coordinators again. On 46
machines, 10.5 million rows with 16-byte blobs loaded in 39 to 43 s through 16 one-core workers, and in 28 s through 12
coordinator cores. [bulk-ingest.md](bulk-ingest.md#many-small-workers) has a load with large blobs on separate machines.
