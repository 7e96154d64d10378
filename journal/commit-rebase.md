# Rebasing a write

## Problem

A write resolves its IDs or predicate to row positions at version V, and commits at a later version.
Meanwhile rows are deleted, replaced, moved by compaction, or brought back by a restore. The result
must equal executing the write at its commit. Starting again on each conflict does not work: an update
of 10% of 50 million rows takes seconds, and five takedowns commit every second.

## Options

The first two were reasoned about, not built.

| Option | Assessment |
| --- | --- |
| Start again on any conflict | A large write never commits |
| Replay the log since V; compactions record a position map | Avoids copying a row twice. Needs a rule for each pair of write kinds, a separate path for uncommitted writes of the same group, and a special case for restore |
| **Compare snapshots** (chosen) | One rule for every kind of write and any target snapshot |

Segments are immutable, so a write caches its matches for each segment. A rebase forgets the segments
that are gone, subtracts new deletions, and evaluates the segments that it has not seen. A row that a
compaction moved is found again in the output segment, so the log needs no position map. The rebase
reads no log entry, and works as well on a draft that is never committed.

Most updates are [patches](column-patches.md), whose rebase changes only positions. The rest of this entry
is about those that copy rows. A compaction is such an update without assignments that selects whole segments.
Both know the source position of each copy, so a concurrent delete maps to the copy by a bitmap rank.

The cost: when a source segment is compacted during an update, the update writes the affected output
segment again. Small segments are compacted every few seconds, so a large update keeps sources of
different size tiers in different outputs.

## Why a copy is discarded with its source

The first plan kept such copies and relied on the writer's lease. It has two faults.

1. An update copies row 3. Row 3 is deleted, and a purge completes. The update then commits a segment
   that holds the bytes of row 3, marked as deleted, and references the purged pack.
2. If the writer loses its lease, the packs that its copies reference can be collected.

Requiring every source segment to be in the head removes both. Only a restore still depends on a
lease. It also bounds a purge at two passes: after the first, no write can add an old deleted row.

A wrong guess about purge: that a pack is clean if the pack lists account for all of its bytes. An
updated row and its deleted predecessor reference the same blob, which can hide a dead blob of the
same length. Purge subtracts the handles of deleted rows.

## Checking

`tests/commits/simulation.rs` runs 10 clients on 3 nodes with compaction, purge, garbage collection,
restores, duplicate requests and catalog faults, and compares row counts and sampled versions with a
sequential model. Seeds fix the workload and the faults; file IDs and backoff are still random, so a
failure may need several runs to reproduce. For 0.1.0, `PINRANK_SIMULATION_SEEDS=300` passed at each of three
fault rates, and these bugs were planted:

| Planted bug | Detected |
| --- | --- |
| Concurrent deletes are not carried over to copies | Yes |
| Matches are kept after a restore brings rows back | Yes |
| Discarded copies get no tombstone | Yes |
| The transaction does not compare the request ID | Not at first; yes once clients sent one request to two nodes at once |
| A write that changes nothing does not compare the head | No. It is still evaluated on a version that was the head during the call, so the history stays valid |

The simulation missed one real bug, found while analysing the last row. A write could join a group whose
base was read before the write began, and was refused for naming a column added since. A group now admits
only writes that pinned its base or an earlier version; `races.rs` has the regression test.

About 1 run in 200 reported a wrong row count, and the rebase was the wrong suspect. A restore ended with `COMMIT_UNKNOWN`,
its repeat was refused with `SNAPSHOT_EXPIRED`, and the first execution, which had pinned the version, committed afterwards.
That refusal now writes a fence key that the commit compares. `CONFLICT` has no fence, which would cost each conflict a catalog write.
