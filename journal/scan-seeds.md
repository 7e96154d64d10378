# Thresholds in advance, and the rest of a realistic pass

## Problem

On the cluster, an editor's query cost 0.97 core-ms for 1.56M rows, and the prototype had needed 0.38. `scan_benchmark` could
not show why: `:editors` has 40 ready masks that are independent of the rows. Its new `:traffic` has the filters of `pinrank-bench`: 60% new
ones from 0.1% to 90%, dates in row order, and agencies that own topics. A query then refined 2,600 rows, against 620 with its final threshold
given in advance, and that oracle took 0.8 of the time.

The segments that give a seed changed with [the continuous scan](search-scheduling.md#the-continuous-scan), and [again later](scan-steady-state.md).

## Method

A Zen 5 guest at a load average of 20 to 27 on 32 vCPUs. Whole runs differed by a factor of two, and the best call of a run hardly
less. So the variants ran as separate processes that passed a token through pipes and took turns call by call, with one thread on the same core.
Equal variants then agreed within about 3%. Counts of axes, lines and refined rows came from temporary counters.

## Roofline

48 queries over 3.1M archive rows read 79 of a tile's 88 lines, 250 MB, which takes one core 16 ms at 15 GB/s. They multiply 26 axes for each
query and row, and with the keys that is 15 ms at the VNNI peak. Measured on a quiet core: 29 ms, of which the kernel is 40%. Eight queries still read 50
lines, so a small pass is within 1.6 of its memory time, and nothing below helped it much.

## Decision

- **Seeds.** Before the scan, a query ranks the centroids of each of the 16 largest segments, and estimates the scores of 384 + 16 k matching rows of its
  best clusters. Their k-th best is a threshold like any other estimate, so the proof is unchanged. Unlike a guess from a table-wide sample, it
  uses the query's own masks, and so cannot fail on a filter that opposes the query.
- Seeding is the first work of each scan thread, and no thread waits for it to end. A further parallel phase would cost 0.1 ms for waking threads.
- A stage's margin follows the number of selected rows of each tile. Four sampled words of a block had misjudged masks that follow topics.
- New filters of a pass share equal tests, prefetch the next chunk of codes, and write no mask for a segment that a range excludes.

## Results

Queries for each core over d6cd6b0, from the mean time of a call. Three runs, or one where there is no range.

| Rows | Kernel | `8x25:traffic` | `48x25:traffic` | `128x25:traffic` |
| --- | --- | --- | --- | --- |
| Archive, 3.1M, six languages | `avx512` | 1.03 to 1.04 | 1.19 to 1.23 | 1.24 to 1.43 |
| SIFT, 1.56M | `avx512` | 1.03 to 1.05 | 1.15 to 1.17 | |
| Random, 1.56M | `avx512` | 1.03 | 1.05 | |
| Archive, 1.56M | `avx2` | 1.11 | 1.24 | |
| SIFT, 1.56M | `avx2` | 1.11 | 1.05 | |

| Step | Its own effect, on 1.56M archive rows and 48 or 64 queries |
| --- | --- |
| Queries weigh as much as rows in the basis, instead of a quarter | 57 to 52 axes without filters, and 1.00 to 1.02. A rare language's offset had missed the leading axes. SIFT is unchanged, and weights of 2 and 4 gain no more |
| Seeds | 2,500 to 800 refined rows, and 1.09. They take 5% of a pass; the oracle gains 1.25. A single SIFT query gains nothing |
| Margins for each tile, masks prefetched a block ahead, and seeds listed before they are loaded | 1.05 together, of which the masks are about 1.03 |
| Members sorted by stage in a register, and survivors prefetched 16 at a time | 1.05 on SIFT, and 1.1 for one query |
| Shared tests, prefetched codes and no empty masks | Filters take 1.9 ms instead of 3.3, so 1.04 |

## The state of the table

48 queries over 3.1M rows, as the time over that of fitted segments of 262,144 rows. One run each.

| Segments | Fitted to the queries | Optimized before any query | Only row codes |
| --- | --- | --- | --- |
| 262,144 rows | 1 | 1.26 | |
| 73,000 rows | 1.2 | 1.45 | 1.7 |

So the first seconds after a load in medium commits need 1.45 times the steady capacity.

## The SIFT batch against 0.1.0

docs/benchmarks.md had 194 ms for 500 x top 1,000, and 0.1.0 had 136, from different days. In turn on four threads, the scanner of 0.1.0
took 207, 238 and 209 ms, that of d6cd6b0 228, 239 and 222, and the new one 209, 218 and 207. So the scanner had lost at most a tenth, and is level again.
Scan threads are 96% of the server's CPU time in that request. We attribute the rest to the machine's load, but did not run the two servers in turn.

## Tried without gain

| Option | Result |
| --- | --- |
| Seeds of 1,500 + 64 k rows instead of 512 + 32 k | 6% fewer refined rows, and up to 1.07 times the time. 256 + 16 k is as fast as 512 + 32 k |
| Seeds for top 400, with or without the sample | 1.1 to 1.2 times the time. A seed row costs about 10 ns, and a row of the sample is shared by the batch |
| Seeding 6 or all of 43 small segments instead of 16 | 1.01 and 1.05 times the time |
| No sample for queries that have a seed | 0.95 to 1.04 |
| Listing a tile's members one kernel call ahead | 1.00. **Wrong guess:** the profile showed 9% in that dependency chain, but the stall only moved |
| Touching the pages of the next 8 to 40 tiles together, prefetching tiles into L2 only, or 8 tiles ahead | 0.99 to 1.05. **Wrong guess:** that page table walks limit a single query |
| Planning and freeing passes on all threads | They are 3% of a pass's wall time on four threads, and took as long in parallel |
| Letting survivors cost 2.5% or 10% of the stages | 0.98 to 1.07 |

## What is left

The profile has no other item above 4%. The quota matters more: a node finds 17 hits 1.15 to 1.35 times as fast as 50 (not timed in turn).
A small pass could only gain from fewer bytes, of which the error norms of unused stages are about a tenth.

On the cluster, with 3.1M rows and 6 scan threads a node, passes of 6 to 10 queries took 6.6 to 7.3 ms before the seeds, and passes of 7 to 12 took 7.4 to 7.8 ms
with them. So no gain showed at that size. Those times are about 23 GB/s for a node at every pass size, which suggests that the
hosts' memory bandwidth limits them. We did not verify that.
