# The scanner on a loaded node

## Problem

The goal was three times the node capacity of 0.2.0, with AVX2 as with AVX-512. [Tuning the kernels](scan-kernel-limits.md) had given 3%, and
concluded that more needs higher thresholds or fewer bytes. **That goal is missed: the scanner gained 1.15 on the target's traffic with AVX2 and 1.05 with AVX-512.**
Thresholds turned out to be worth at most 1.1.

## Method

`scan_benchmark` used to start all queries of a call at once. On a node, each scan of a segment has queries of every age, and a few without a threshold.
`--staggered` reproduces that without randomness: the one scan thread stops after each segment, and the next queries arrive meanwhile. `:node` makes every
sixth query one of a batch. The full cluster had 25 queries in a scan and 83,000 rows in a segment, so that is the main workload, on 3.1M archive rows with six
languages. 100 queries stand for saturation.

The machine was a Zen 5 guest at a load average of 30 to 85 on 32 vCPUs. The timed cores ran nothing else, but one workload still took 34 to 63 ms.
Builds took turns call by call. Parameters were compared in one process, with one scanner for each variant, which took turns segment by segment on one core, each at
another phase of the cycle. Equal variants then agreed within 1 to 2%, the first usually being slower. **No Zen 3 or Zen 4 was measured**: `avx2` here is Zen 5 restricted to it.

## Where the time goes

Percent of the scan thread, by cycle counters between the phases, for 25 queries before the change to the seeds:

| | Tiles | Centroids and stages | Refining | Filters and masks | Seeds | Encoding | Freeing | All else |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `avx512` | 58 | 10 | 8 | 7 | 5 | 4 | 3 | 5 |
| `avx2` | 60 | 10 | 9 | 7 | 5 | 3 | 2 | 4 |

With `avx2` and 100 queries, the multiplications themselves are 31%, the keys 9% and unpacking 6%.

## Roofline

A query needs about half of the tiles, mostly because of its filter. For top 20 it is predicted to need 40 axes of each:

| Axes | 16 | 32 | 48 | 64 | 96 | 128 |
| --- | --- | --- | --- | --- | --- | --- |
| Share of a query's tiles, % | 43 | 22 | 14 | 9 | 8 | 4 |
| With its final threshold from the start | 54 | 21 | 12 | 7 | 5 | 2 |
| Tiles whose longest stage it is, with 50 queries | 0 | 1 | 4 | 9 | 32 | 53 |

- **Arithmetic.** AVX2 needs 4 operations for an axis and about 40 for the key, so 200 for a query and a tile. A microbenchmark of only that took 22 to 31 ns on these shared
  cores. That is 0.55 to 0.8 ms for a query over 3.1M rows, where a saturated scanner takes 1.2 to 2.0. So free bookkeeping would gain about 2.3, and nothing reaches 3.
- **Memory.** 25 queries load 72 of a tile's 88 lines. At the 14 to 22 GB/s of one thread here, that is 10 to 16 ms of 37. The real nodes had about 3.7 GB/s for each thread,
  which may be their limit. We could not test that.
- **The bound.** After 16 axes, Cauchy-Schwarz leaves a slack of about 0.67 in units in which the threshold is 1.05 and the omitted product deviates by 0.06. That is a property
  of the data: a cluster's residual is isotropic noise with 0.6 of a row's norm. By the same model, 1-bit or 2-bit lookup tables reach an equal slack with at most a fifth
  fewer operations, and each query's own largest axes with none fewer. These three figures are computed, not measured.

## Results

Time over that of the scanner before this work, as the median and the worst of three runs. The load average was 90 to 140, and a run of a large batch had only 3 to 11 calls.
Parameters were chosen on the archive at 128 dimensions, and checked on the others.

| Rows | Workload | `avx512` | `avx2` |
| --- | --- | --- | --- |
| Archive, 3.1M, staggered | `25x30:node` | 0.95 (0.96) | 0.87 (0.89) |
| | `100x30:node` | 0.96 (0.97) | 0.86 (0.89) |
| SIFT, 1M | `25x30:traffic` | 0.93 (0.96) | 0.85 (0.86) |
| | `500x250` | 0.97 (1.09) | 0.86 (1.00) |
| MiniLM, 163,860 | `25x10:traffic` | 0.97 (0.99) | 0.91 (0.92) |
| | `500x40` | 0.92 (0.92) | 0.84 (0.90) |
| Archive, 400,000 x 768 | `25x10:traffic` | 0.97 (0.99) | 0.93 (0.95) |
| | `128x100` | 0.95 (0.99) | 0.91 (1.02) |

**Against FAISS,** through the Python client on 4 cores, with the build before the change to the seeds. Batches of 500 x top 1,000 over 2M rows were 4.3 times as fast on random rows and 4.0 on SIFT,
so the goals of 7 and 12 are missed. On random rows 71% of the time is the VNNI kernel, so the rest leaves at most 1.4. SIFT spends a third in the residual kernel and an eighth on single pairs, and no other part exceeds 4%.

Filtered top-50 searches over 2M archive rows, in three alternating runs:

| Engine | Searches a second | One search, ms | Recall |
| --- | --- | --- | --- |
| One node | 1,873 (1,789 to 1,879) | 6.2 | 1 |
| FAISS IVF2048, 32 lists | 869 (763 to 992) | 4.1 | 0.93 |
| The same, 128 lists | 392 (359 to 412) | 10.4 | 0.99 |

That is 2.2 times, where 0.2.0 had 1.4. **We do not claim that gain:** on the earlier day the node had 2,258 and FAISS 1,624, so both were slower now, and 0.2.0 did not run in turn. Qdrant's
HNSW, then slightly faster than FAISS, was not measured. One search misses the goal of 3 ms. The scanner alone takes about 2 ms for a search of as many rows.

## What each change gains by itself

| Change | Time over that before |
| --- | --- |
| AVX2: a tile is unpacked once into pairs of axes, for groups of two queries | 0.93 for 50 queries, 0.90 for 150, 0.98 for one |
| AVX2: prefetches inside the loops, instead of a burst for each group | 0.93 for 6 queries, 0.98 for 25, 0.99 for 100 |
| Each later stage allows for 0.28 fewer deviations, and no tile is repeated at its last stage | `avx2`: 0.96 to 0.97, and 0.96 on SIFT. `avx512`: 1.00 to 1.01, also at 768 dimensions. 7% fewer bytes at 128 dimensions. Timed with nearly these values |
| Only one seed, unless the query still has no threshold. It has 192 + 8 k rows, where four had 96 + 4 k each | 0.97 to 0.98, and 0.97 on SIFT. No seed at all: 1.00 to 1.08 |
| AVX-512: up to 32 members are listed with tables instead of `vpcompressb` | 0.98 |
| A seeded query does not make its first scan start with small blocks; strips of 1,024 words | 0.98; 0.99. Both are near the noise |
| Thresholds are raised after k / 8 new estimates instead of k / 4 | Not timed. k / 32 gave 1% fewer axes, but its selections took 3% of a large batch |
| The queries that take a seed share one line of centroid products | Not timed apart |

**The first version of the AVX2 kernel was 2% slower**, like [the earlier attempt](scan-kernel-limits.md#tried-without-gain) on a Xeon. A C microbenchmark had promised 0.79, so we read the assembly.
The compiler had hoisted loads until it spilled, left an `array::map` as a call, broadcast through general registers, and turned 4 shuffles into 8. An empty `asm!` that may touch memory fixed the order.
In the microbenchmark, with 24 members a tile, in ns for each: groups of four with horizontal additions 42, one query from an unpacked tile 39, two queries 38,
**two without horizontal additions 34**, and the same with that layout stored 32.

**A single search** had been 1.03 to 1.07 times slower than with 0.2.0 on clustered rows. It is now at 1.00 and 0.95 of it for archive rows with image queries and for SIFT, at 0.90 with filters (16 segments, 4 threads, one run of over 600 calls each). **Wrong guess:** that it needed seeds from 16 segments again.
It takes fewer now. We did not find which of the changes above recovered it.

## Thresholds: measured, not built

| Threshold | 25 x top 50, `avx512` | The same, `avx2` | 100 x top 20, `avx2` |
| --- | --- | --- | --- |
| The final one from the start | 0.95 | 0.92 | 0.91 |
| Extrapolated after each segment: the score that k f + 3.3 deviations of the scanned share f reach | 0.98 | 0.97 | 1.00 |
| 0.4 times the k, as from a smaller quota | 0.94 | 0.92 | 0.91 |

All variants, and their baseline, evaluated every filter in advance, which extrapolation needs. The first row has 15 to 20% fewer axes. **Wrong guess:** we expected the 1.25 of
[discrete passes](scan-seeds.md). Extrapolation retried 0.1% of the queries, and 2.7% in the last column, where our formula was too tight near the end of the scan. A retry costs a whole cycle, any of
a group's nodes can cause one, and adjacent near-duplicates would cause many more. That is too much risk to the p99 for 3%. Thresholds remembered from similar queries cannot beat the first row.

**Segment size is worth more:** 250,000 rows instead of 83,000 take 0.85 of the time with 25 queries, and 0.81 with 100.

## Tried without gain

| Option | Result |
| --- | --- |
| AVX-512: stages for groups of two, with two groups at once if their stages are equal | 0.99, 1.03 and 1.00 for 6, 25 and 100 queries; 1.05 on SIFT. It might gain on Zen 4, whose multiplications cost twice as much |
| Prefetching 4 to 16 lines of each tile into L2 while centroids are multiplied or stages chosen | 0.98 to 1.01 over an equal variant. **Wrong guess:** 0.93, because only the kernel keeps memory busy. Without any tile prefetch a scan takes 2.2 times as long, and with one burst 1.5 |
| Error weights relative to the ratio of the omitted axes, which is optimal for text queries | 1% fewer axes |
| Other stage lengths, with seven stages at 128 dimensions | 0 to 1% fewer axes |
| Estimates with 2 instead of 4.5 deviations of slack | 1% fewer axes |
| Prefetching 1, 2 or 7 tiles ahead; blocks of 64 or 256 tiles; half or twice the survivors' cost | 0.98 to 1.02 |

## Optimizing after a load

Nodes ran at half speed until their segments were refitted. Microseconds a row on one thread, one run each, for 125,000 and 40,000 rows:

| | First optimization, `avx512` | `avx2` | Refit, `avx512` | `avx2` |
| --- | --- | --- | --- | --- |
| Before | 5.4; 8.4 | 9.2; 12.5 | 3.2; 2.6 | 4.0; 3.2 |
| After | 3.7; 6.1 | 6.0; 11.2 | 2.1; 2.3 | 2.0; 2.6 |

The probe had scanned every tile twice for each of its 60 queries. It now scans 128 tiles once, which took a refit's probe from 1.1 to 0.02 at 125,000 rows. Prefetching the sampled rows took
k-means from 3.8 to 2.5. Of the remaining refit, the residuals are 0.9, and building and reordering the row codes 0.7. Only their biases change, so about half of that could be saved.

## What is left

- Nothing outside the tile loop exceeds 4%, and we found no cheaper bound.
- One basis and one set of centroids for a table would remove the work for each query and segment. We estimate 1.15, which larger segments give too.
- With AVX2, large batches over rows without clusters multiply 8-bit codes with three operations. 6-bit codes would need two, and another error norm. Not tried.
