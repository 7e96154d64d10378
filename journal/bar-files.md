# Bar files

## Problem

All bars but the newest were one file. Every node that received rows held it in memory, at 18 bytes a bar or about 60 with separate reasons.
Each compaction rewrote it, and the next upsert on each node read it again: 0.6 s at 16 million bars. A year brings 158 million.

## Where a check finds its answer

A check must precede the upload, so that the bytes of an erased photo reach no disk. So it cannot share the round trip of the row lookup, which follows the upload.
These options were compared by arithmetic, for an upsert of 1,000 new IDs and 200 million bars in 7 levels.

| Option | Memory | Reads of that upsert |
| --- | --- | --- |
| Block indexes only | 30 MB | About 4,000 |
| Bloom filters of 10 bits | 250 MB | About 70 |
| Parquet's split-block filters at one in 100,000 | 1 GB | One in 15 upserts |
| **Binary fuse filters of 16 bits** (`xorf`) | 490 MB | One in 10 upserts |
| Bars on the search nodes | None on writers | One more round trip each, and a second kind of shard |

No filter gets below about 13 bits a bar at this rate, so the memory is linear, and only its constant fell.

## Two orders, and liftings

Checks need the order of IDs. Pages, restores and reads of old versions need the order of versions. Each bar is stored whole in both, which makes one file format and
one merge serve both. Storing the reason only once would have saved half of about 6 GB, for a second lookup in `list_takedowns` by ID.

A takedown commits without reading a file, so it may name a barred ID. The step that moves changes into files looks them up, and writes only what they really changed.
A lifting then knows the exact record, and writes it again. Equal records cancel, so no file is newer than another, there are no tombstones, and a count is one stored number.

## Compaction

| Option | Verdict |
| --- | --- |
| A base partitioned by ID, and one file of recent bars | Each million bars rewrites all 200, so an import is quadratic |
| Runs of geometric sizes, merged whole | The least writing, but one job rewrites everything, and then every writer reads all filters again |
| **Levels of disjoint files, one file moved at a time** | Chosen. A step rewrites about nine files |

A moved file rewrites only the files that receive one of its records. With the usual rule of overlapping ranges, one lifting of an old bar would make a file of new
versions overlap a whole level.

## Consequences

- Each reader first computed the effect of the changes by itself. After a bulk takedown, concurrent reads of a tag then took 2 GB in an existing test. Readers of one version now share it.
  That was only one cause: with all bars in files, the same reads took 1.6 GB, and 0.18 GB without transparent huge pages. Pages of 4,096 records went to the blocking pool,
  and the allocator keeps large pages for each of its threads. With pages of 512, read inline, they take 0.1 GB.
  The test still failed at times: the node grew by 455 to 508 MiB in three runs. Delaying the reads separated two causes. The compaction beside them took 244 MiB, in copies and sort buffers of records
  that were sorted already, and each reader still sorted its chunks on a blocking thread. Without both, the compaction takes 134 MiB and the readers 12, and the test measures 226 to 253.
- If a file of a dropped table is unreadable, the stored count exceeds the listed bars. An existing test found that clients take this for a coordinator without paging, so a complete first page now gives its own length.
- A reader no longer holds its bars, so their files can be collected under it. Reads keep a pin. An upload can last hours and holds none: it pins again after a failed read.
- A compaction of the bars makes a waiting write stale, every 51 s at 5 takedowns a second. A large write would look its IDs up for longer than that, so it checks only those barred before or since.
- The snapshot's `Option<FileRef>` became an enum whose first two variants have the same encoding, so no payload format changed.

## Measurements

`python -m benchmarks.table_size bars COUNT`: one node with all roles, release builds, 16 cores of a busy machine, one run each.

| | 2 million, before | 2 million | 20 million |
| --- | --- | --- | --- |
| Adding them, 250,000 at a time, and compacting | 2.0 s | 2.4 s | 26 s |
| First upsert of 1,000 rows afterwards | 57 ms | 13 ms | 15 ms |
| Later upserts, p50 | 15 ms | 15 ms | 17 ms |
| Upsert of 10 barred IDs | 9 ms | 12 ms | 16 ms |
| `take_down` of 3 IDs, p50 | 3.3 ms | 3.8 ms | 4.5 ms |
| Export | 0.9 s | 1.0 s | 8.1 s |
| Import | 4.7 s | 7.2 s | 50 s |

The earlier build did not finish the run with 20 million within the 105 s that it had; this one took 91 s. So at 2 million, the gain is only the first upsert, and imports are slower.
With separate roles and 20 million bars, a new coordinator's first upsert took 48 ms against 30 for later ones, and a page of 50,000 took 26 ms.

The first attempt at 200 million failed: three clients added 180 million in 111 s, but compaction had not caught up 160 s later. Its steps took 1.4 s
throughout. Meanwhile the backlog is in the snapshot: the coordinator had 4 GB and the search node 1.4 GB. Nothing slowed a bulk takedown then; [now it waits](bugs/backlog-of-bars.md).

With `compact` after each 4 million, `pinrank-bench table-size` added 200 million in 1,115 s on 4 busy cores, with a peak of 3.8 GB. It wrote 98 GB, and 9 GB remained, history included.
An upsert of 1,000 IDs then took 22 ms of CPU and a takedown 5.5 ms, as with 4 million bars.

## Importing them

`import` held the bars of the export, the target and each related table in hash sets. Asking the server about each page would need no memory, but in a resumed import every ID is barred
already, and each hit reads a block. So the lists go to temporary files, divided by the hash of the ID into partitions of a million, and the old plan runs on one partition at a time.
If the target has rows, all partitions are checked before the first is written.

## What remains

- A write with many barred IDs reads a block for each, unless they are adjacent or cached. A feed with millions of them, in random order, reads more than the whole list.
