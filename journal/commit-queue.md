# The commit queue, and takedowns that nothing starves

## Problem

Each commit is a compare-and-swap on the table's head, so commits are sequential. A takedown, which is a delete
or an update of a few IDs, must commit within 150 ms at p99 at peak load, and within 500 ms while a node fails.
On the target machines a round trip costs 2 ms or more.

In 0.1.0 each write rebased while it held the queue, and that could take I/O. A timeout took the queue from a
slow write, and a write that its coordinator had not answered after 100 ms was also executed by the sender.
Under load both made things worse: the rebase waited for search nodes that were busy scanning, and the second
execution competed with the first for the head.

## Design

[docs/reference/writes.md](../docs/reference/writes.md#how-a-write-commits) gives the steps. The reasons:

| Decision | Reason |
| --- | --- |
| A rebase in the queue does no I/O. A write that needs I/O leaves the queue | Nothing in the queue can be slow, so it needs no timeout |
| The coordinator keeps the IDs of the segments that it committed recently (256 segments, 8 million rows, 120 s) | A write by ID then rebases over concurrent upserts and compactions without I/O, so it never leaves the queue |
| An update is a [patch](column-patches.md) | It reads no row and writes no segment |
| Writes that are not takedowns enter the queue a few at a time | A takedown does not wait behind hundreds of loaders |
| A write fails over only when its coordinator fails a probe | A slow write on a live node is not executed twice |
| The probe reads the catalog | A node that answers its peers but is cut off from etcd cannot commit |

A takedown makes one lookup on the search nodes and one catalog transaction. A test counts them.

Options for finding the row of an ID when ID ranges skip no segment. Only the first was built.

| Option | Assessment |
| --- | --- |
| **Ask the search nodes** (chosen) | They already hold the IDs. One round trip; no new file |
| Equality deletes, resolved by readers | No lookup, but no `row_count` either, and every read pays |
| A persistent ID index | Another structure to compact, collect and purge; its lookup is a round trip as well |
| All IDs on the table's coordinator | No round trip, but memory for every row, and a long load after each failover |

## Measurements

`cargo test -p pinrank-table --test commits -- --ignored --nocapture --test-threads 1`, on a busy machine, in
the test profile (`opt-level = 1`). Files are in memory and vectors have 2 dimensions. The figures compare
protocols; they are not those of a cluster. [docs/benchmarks.md](../docs/benchmarks.md#writes) has those of a
local cluster.

| Measurement, one run each | 0.1.0 | Now |
| --- | --- | --- |
| The committer's time for a takedown, p50, at 8, 200 and 8,000 segments | Not measured | 0.17, 0.17, 0.90 ms |
| A node's first update while the coordinator never answers, maximum | 161 ms | 311 ms |
| Its second update, which skips that coordinator | 28 ms | 8 ms |

The first update is slower by design: it waits for a probe to fail. The term that still grows with the
segments is presumably the copy of the snapshot's segment list; it was not profiled.

Two results from 0.1.0 still determine the design:

| Variant | Result |
| --- | --- |
| One write in each commit; 64 clients, 1,280 deletes; three runs | 13.0 to 13.5 s, p99 676 to 727 ms |
| Group commit | 0.58 to 0.61 s, p99 55 to 60 ms |
| An update of 10% of 50 million rows does all its work in the queue; one run | Takedown p99 9.6 s |
| It prepares outside the queue | Takedown p99 72 ms |

## Remaining waits

A log entry above 64 KiB is uploaded before its transaction, and takedowns wait for that upload; [takedown-waits.md](takedown-waits.md)
has the waits that were removed later. A predicate
write that has left the queue eight times holds back updates by ID for one round trip; otherwise a steady
stream of them could starve it.

## Compaction tiers

Four tiers, each about 8 times the last, are merged at 8 segments. Replaying a day of 5 small writes a second
and 1,000 rows every 10 s through the policy (the test in `compaction/policy.rs`) gives at most 33 segments that
are not full, and 3.4 rewrites of each row. Other ratios were not measured.

## A livelock of the simulation

The commit simulation once livelocked while every third read of a forwarding node failed, and its failures became random. We suspected that the node had stopped forwarding.
With the fixed period restored and the candidates of every failed attempt logged, 120 runs ended, and none omitted a registered coordinator. The livelock remains unexplained.
