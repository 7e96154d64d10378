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
