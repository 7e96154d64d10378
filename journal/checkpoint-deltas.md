# Checkpoints share a base

## Problem

A checkpoint held every deletion bitmap and patch: 211 MB at 8,000 segments with 5% deleted rows. Each collection wrote one for the new floor, every 30 s, and one more for each lease
below it. The collector and the storage controller each decoded it to list its files, and a fetch worker loaded it for a schema.

## Options

Only the chosen design was built. The others were rejected by arithmetic.

| Option | Assessment |
| --- | --- |
| Trim the log only to periodic checkpoints | Keeps garbage for up to 8,192 versions, so an erasure needs its own checkpoint anyway. A lease still costs a whole one |
| One immutable manifest for each shard | Takedowns are spread. The 150 of 30 s touch 14% of 1,024 shards, which is 29 MB for 300 bytes of change. A load reads 1,024 files |
| One file for each bitmap | 150 files of 26 kB each time, and 8,000 reads for a load |
| A chain of deltas | The smallest writes, but a load reads the whole chain, and the collector must keep it. That is the log again |
| **One base and one cumulative delta** | Chosen. A load reads two files |

The delta is an ordinary log entry. My first plan computed it by comparing with the base, which must then be read each time or stay in memory. A cached base would also keep decrypted
values of erased rows. Folding the previous delta with the log entries since needs neither: it tracks which segments were removed or added, the new deletions, and the shortest kept prefix of each patch list.

A new base is due when the deltas since the last one have cost as much as it did, the rule of ski rental. Only the newest checkpoint may act on that. Otherwise, with a long retention,
each run of leased versions would start a base that no later checkpoint inherits.

## Measurements

The cluster of [the erasure runs](targeted-erasure.md#measurements), with 10% of the rows deleted and 6 retained versions. For 65 s it had about 3 to 4 takedowns a second and 8 leases, which
caused 9 or 10 checkpoints. One run each; the bytes are those of new files and new checkpoint values, and the period has no new base.

| kB written | 3 full segments | 30 |
| --- | --- | --- |
| Whole checkpoints (0.2.0) | 1,002 | 9,896 |
| Deltas | 16 | 34 |

A delta names each changed segment, so it grows with the table until the changes since the base have touched them all: about 30 bytes for each of 8,000 segments, and 2 for each row.
The workers' gain is only tested, not timed: `worker_and_collector_read_no_bitmaps` deletes the base's bitmaps first.

## Sharing and collection

A checkpoint's transaction requires that the checkpoint whose base it takes still exists. That is not enough: a collector may already have planned to delete both. So a plan that deletes a base
requires that no checkpoint was written since its view. The base is named in the catalog value, so the plan reads no file for that.

A base outlasts erasures. Its encrypted values lose their key, but those of log format 2 are plain, so a snapshot with one is stored whole.

**A cost:** a damaged checkpoint used to be replaced within 30 s from a coordinator's memory. A damaged base stays until it is repaired, like a segment.

## Workers

A worker replays the log on the checkpoint's header alone, for an upload's schema and bars, and no longer watches the table. A compaction job carries the entries of its own segments.
A worker still loads the snapshot to acknowledge a repeated upload, or to commit when no coordinator answers.
