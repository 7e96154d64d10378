# A search node's peak memory

**Problem.** With `--search-memory 2300MiB`, a node peaked at 3.5 GiB while it loaded full segments
(2.97 GiB with 2400MiB on the full-scale cluster). Machines have 4 GiB, and the target is 3.

Two things were outside the budget. Four files of up to 200 MB were read at once, and each read could be
hedged. And since the allocator keeps free memory for a minute (search-latency.md), it purged whenever
the peak had grown by 64 MiB. That threshold followed the peak, so free memory could raise it again and again.

Three nodes with four threads started 5 s apart on 6.5M rows, in segments of 135,000 rows or more, so the
first two filled their budgets. Their segments took 2.0 GiB. The machine was busy.

| Build | Peaks of those two nodes, GiB |
| --- | --- |
| Before | 3.0, 2.6 |
| Files being read take at most a tenth of the budget | 2.6, 2.8; again 2.7, 2.5 |
| That, and a purge delay of 100 ms, which slows batches | 2.5, 2.4 |
| That, and a purge 192 MiB above the largest size seen just after a purge (chosen) | 2.5, 2.5 |

**Only reasoned about.** Decoding a file as it arrives would remove the second copy, but its checksum
covers the whole file, so the decoder would see unverified bytes.

## Preloads that evicted too early

On 58 machines, in groups of three nodes, one node was cut off for 5 s, and a node of the other group
was killed 7 s after it returned. No search succeeded for 7.7 s, and 19,384 were refused.

The first node's absence had moved its segments for less than 3 s. Its peers charged all of those
preloads to their budgets at once, which evicted the segments that had moved away from them. When the
placement changed back, they needed those segments again, but the obsolete loads were ahead in the queue.
The second fault then removed the only loaded copy. This is inferred from the nodes' load counts: the
busiest spent 38 s in loads.

A preload now takes memory only when its turn comes, and is abandoned if the node has lost the segment by
then. With the same faults at the same times, no request failed, and the p99 was 65 ms.

## Tables that outgrow memory

**Problem.** A row took 870 to 1,000 bytes at 128 dimensions, although a query rescores only a few hundred
rows. A write past the budget was acknowledged, and then searches, exports and even deletes by ID failed.

| Option | Outcome |
| --- | --- |
| Map vectors and columns from files | Designed first, not built. A page that is damaged after the file was verified gives a wrong score, a truncated file kills the node, and the budget no longer bounds the resident size |
| Always read rows from files | Measured below as the state with every segment in a file: a batch takes two thirds more CPU even from the page cache |
| Rows in memory while they fit, else in a file of checksummed records (chosen) | With enough memory nothing changes and no row file is written |

Records are row-major, so a row costs one read instead of one for each buffer of each column. The first read
that misses the page cache announces all remaining ones to the kernel. A failed read invalidates its scan,
deletes the file, and repeats the request from the storage.

`benchmarks/search/run memory --rows 2000000` on 8 cores of a busy shared guest; the files were in the page cache.
The node's CPU in ms, over three runs:

| | All in memory | All in files (`--search-memory 660MB`) |
| --- | --- | --- |
| Bytes a row that segments hold | 1,035 | 259, and 275 with filter columns |
| 500 x top 1,000, IDs | 806 to 844 | 1,354 to 1,382 |
| The same with narrow columns | 1,548 to 1,588 | 2,774 to 2,804 |
| Top 50 with a new range filter | 22 | 22 to 25 |
| Top 50 with a new 0.1% range and three `ILIKE`s | 8 to 9 | 11 |

A first comparison showed only a quarter more for IDs, because its run in memory had more scan threads.

The process is larger than its segments. With 2M rows, 518 MB of segments and all three roles, it had 1.5 to 2.1 GB resident
for a minute after the load, and then 0.93 GB. Forcing a purge each minute ended at the same size, and was dropped.

At 768 dimensions, segments hold 1,142 bytes a row, which misses the target of 1,100. The row codes are 776 of them. A
4-bit prefilter repeats half of each code, so storing only the other half would save 384; a PCA prefix has no such
redundancy. Reads that miss the page cache were not measured.

**Stored scan structures.** Restarting a node with 4M rows until all indexes were optimized took 5.1 core-seconds with
its files and 17.0 without (one run each). A segment that moves to another node is still rebuilt there.

**Refusing writes.** An upsert is refused if no group could hold the scan codes. The coordinator computes the placement
itself, and asks the nodes only for what other tables leave, so it keeps no state that could go stale. Concurrent
writes can still pass together, and nodes can be lost. So lookups do not depend on it: they load a few segments at a time.
**Wrong guess:** that letting a request exceed the budget by one segment sufficed. Running preloads took that slack, and the test's
lookup was refused. A lookup now waits for memory.

## Nested optimizations

**Problem.** With `--search-memory 2500MiB`, search nodes peaked at 4.8 to 6.5 GiB while a table was compacted under
searches. Earlier, shorter runs without row files had peaked at 3.5 to 3.7 GiB.

One node reproduced it with a budget of 1200MiB: `pinrank-bench load --rows 1700000 --blob-bytes 0`, and then 300 editor
searches a second for 30 s. A heap profile showed 830 MiB in 19 copies of segments' vectors, all made by the node's one
optimizer thread. An optimization's probe scans on a Rayon pool of its own, and a Rayon thread that waits for another
pool runs its own pool's queued jobs meanwhile. So the queued optimizations nested, and each kept the vectors that it had
read from a row file. The probe now waits on a plain thread.

Five nodes served the same table at once, each in its own group, on a busy machine. Their segments took about 900 MiB.

| Build | Peak resident MiB |
| --- | --- |
| Before | 2,713 and 2,690 |
| No nesting (chosen) | 2,065 and 2,018 |
| That, and `MIMALLOC_PURGE_DELAY=0`, which doubles the system time | 1,507 |

With a budget of 2500MiB and the same table, the peaks were 3,202 and 3,179 MiB before, and 2,870 and 2,874 after.

**Wrong guesses**, tried before the fix: huge pages (2,842 MiB without them, 3,053 with), the purge delay alone (2,545),
and suspended filter evaluations (2,381 with neither filters nor a delay).

## Loads and free memory

**Problem.** Two things remained outside the budget. A load holds its file and its decoded rows, up to 400 MB, and room
was made only afterwards. And the allocator's purge threshold never fell, so one peak set the resident size for good.

A load now moves other rows to files before it reads, until the segments and all running loads fit. Above
`--search-memory`, the allocator purges after each 48 MiB of growth. Below it nothing changes, so batches keep their buffers.
Patch values are in [column-patches.md](column-patches.md#values-outside-the-search-memory).

One node with a budget of 1200MiB, while 1.5M rows arrived in commits of 25,000 and were compacted. One run each; the
two changes were not measured apart.

| Build | Peak resident MiB | 15 s after the load |
| --- | --- | --- |
| Before | 1,546 | 1,488 |
| Both changes | 1,412 | 1,222 |

**Still outside the budget.** An optimization's vectors, requests, and the part of a load that exceeds 60% of the budget.
These do not shrink with the budget: with 400 MiB, a node that loaded full segments peaked at 659 MiB.

## Files of replaced segments

A segment's files stayed for ten minutes after it was unloaded, or until no byte was free. But a row file is refused as soon as
it does not fit, so the disk never became full enough: a load stopped at 975,000 of 1.3M rows on a disk of the documented size.

A refused file now deletes the files of replaced segments and is tried again, and then the stored scan structures. Below 2 GiB
of free space, replaced segments and their files go after 5 s. The same load completes without a refusal.

## Free memory as a reserve

**Problem.** With 3.1M rows and `--search-memory 2000MiB`, nodes peaked at 2,963 MiB on real machines. Segments took 1,530 MiB, although
the rows in memory were under a quarter of all, and saved little.

A counting allocator showed where the rest is. With 1.55M rows, 790 MiB were allocated and 1,230 resident just after a purge; with
3.1M rows, 1,600 and 2,200. 70 MiB of the difference are an empty node. Most of the rest is huge pages that are partly used.

| Option | Resident above allocated, 1.55M rows | Verdict |
| --- | --- | --- |
| No huge pages | About 200 MiB less | Passes took about twice as long, in one run on a busy host |
| Objects of 84 to 512 KiB from the system's allocator, because mimalloc gives each thread a 4 MiB page for each such size | About 110 MiB less | That allocator returns memory at once, so a steady node had 3,000 page faults a second instead of 300 |

Neither was kept. Instead, the node needs less, and reuses what it has:

- While the owned rows do not all fit, they take at most 60% of the budget instead of 85%.
- A node with only the search role purges only above 1.25 times `--search-memory`.
- Periodic purges run on a thread of their own. mimalloc runs its own on whichever thread frees memory.

Purges remain during compaction, because mimalloc does not prefer resident memory for a large allocation.

**A budget must hold the replaced segments too.** With 750MiB for 1.55M rows, batches that still read the version before a compaction
evicted the new segments, and searches evicted the old ones. The node loaded 9 segments a second, and searches stalled for up to 3 s.

With 3.1M rows and 2000MiB, one local node then peaked at 2,508 MiB, purged twice in 50 s of compaction, and had under 100 page faults a second before the first
purge, against 5,000 to 19,000. On real machines the largest of 32 nodes peaked at 2,717 MiB: one load can pass the limit before a purge ends.

## The peak after a load

**Problem.** A node with 6.25M rows and `--search-memory 20GiB` peaked at 14 to 16 GiB. Its segments take 6.6 GiB. The rest is replaced segments, and free memory that the allocator keeps up to 1.25 times the budget.

A replaced segment stayed for 60 s, in case a batch was pinned to it. During a load none is, so one that no ranking has read now goes after 1 s, before the next load allocates. One run each, on the
[node of the cold-start runs](search-cold-start.md#refits-against-compaction):

| Settings | Segments, GiB | Resident, GiB |
| --- | --- | --- |
| 20GiB, at the end of the load | 6.5 to 6.7 | 8.2 to 8.6 |
| 20GiB, after 50 s of compaction under batches | 9.0 | 11.3 |
| 20GiB, after 60 s, when nearly all is merged | 9.4 | 11.9 to 12.3 |
| 9GiB and `MIMALLOC_PURGE_DELAY=500`, the same at 660 searches a second | 6.9, because the replaced rows move to files | 8.5, with 15,000 page faults a second instead of 50 |

**The goal of 8 GiB is missed.** Even with constant purges, masks, loads and partly used pages add 1.2 to 1.6 GiB, so it needs smaller rows. Moving replaced rows to files while the budget has room
was rejected: it takes the one background thread from refits and merges, to save memory that the operator has granted.

After each patch file a node measured all its segments. It now subtracts the file from the headroom of the last measurement, and measures only when that is used up. Filter codes keep their size, because measuring them
for all segments took about 10 ms every 2 s, under the cache's lock.

## The preload as the check

**Problem.** The coordinator estimated whether a write's rows would fit on a node's disk. It missed the rows that were in memory without a file, and counted the files of replaced segments, which the node
can delete. Each fix had narrowed that estimate.

The node now decides by doing it. It loads the uncommitted segments, moves the excess to files, and refuses if a move fails while the owned and uncommitted segments exceed 95% of its budget. It then frees them under
the same lock, so one refusal does not cause another. The refusal is the error of the existing preload request, which a coordinator of 0.2.0 ignores, so no message changed.

| Still checked in advance | Why |
| --- | --- |
| Scan codes | Their size follows from the row count. The reservation also orders concurrent writes across groups, and covers silent nodes, which a preload cannot |
| The values of a merge | A node reads 16 patch files at once, so a refusal after the fact could come gigabytes late. It needs a check before each file, which was not built |

On full disks, two concurrent writes can each be accepted by a different replica. A committed segment is still decoded in memory if the disk is full, because a restore or a takedown needs it.

## Purges as the node grows

**Problem.** A node with 3.1M rows, whose segments take about 3.4 GiB, was 6.9 GiB large once its load had been compacted. Compaction needs larger buffers than it frees, so most free memory is never reused.

We tried a purge after each growth by a twelfth, or by 512 MiB if that is more. `benchmarks.target_slice` with `--search-memory 20GiB`, 400 searches a second and 8 batch jobs for 20 s, once
compaction had ended. One run each, at a load average above 100, so only sizes and samples count.

| | Peak resident MiB | Time that cleared pages: scan threads; runtime threads; background, ms |
| --- | --- | --- |
| Purges only above 1.25 times the budget (kept) | 6,970 | 0; 0; 16 |
| Purges after growth | 5,280 | 130; 390; 220 |

**Rejected.** The refits after a load allocate, and without a reserve every thread then faults huge pages in, during the window that decides the p99. A node that must be smaller can be given
a smaller `--search-memory`. Touching a bounded reserve after each purge might give both, and was not tried.
