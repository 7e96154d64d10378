# Cluster order and integer keys for the PCA prefix

The PCA prefix was later replaced by [clusters and residuals](scan-clusters.md).

## Problem

On SIFT, 500 x top 1,000 was 5 to 6 times faster than FAISS, and the goal is 12. The tile kernel was
48% of the profile: 48 multiplications and 20 floating-point operations for each tile and query. A
shorter prefix did not help, because nearly every tile of unrelated rows has a survivor.

## Method

The guest was now an AMD EPYC of family 25, with an int8 peak of 0.8 to 1.1 G pairs/s/core and reads of
34 to 59 GB/s on 8 vCPUs. Times are not comparable with those of [scan-layout.md](scan-layout.md). One
binary took 260 to 450 ms for one workload within minutes, so alternating whole runs showed nothing.
The variants stayed loaded and took turns call by call, in random order, on the same queries. A ratio
is the median of the paired times, new over old. Its quartiles are typically 5% to each side, and up
to 25% for K = 100,000.

## Decision

Rows are ordered by recursive splits along their principal axis, so a tile holds similar rows. The first
24 components then discard most tiles for a query, and only the others are bounded from all 52. One
scale for each axis and segment makes the key an integer, with 12 operations instead of 20. A query
that keeps more than 12 rows of a tile bounds the whole tile from its row codes.

SIFT, 4M rows, 8 threads. Every ratio is against the first column.

| Workload | abb5bfc, ms | b9c2509: this design | d0454df: [12-bit queries](scan-thresholds.md) | 027447b: the changes below |
| --- | --- | --- | --- | --- |
| 500 x 1,000 | 220 | 0.86 | 0.82 | 0.80 |
| 1 x 50 | 4.07 | 0.89 | 0.91 | 0.78 |
| 16 x 50, mixed filters | 7.80 | 1.00 | 0.95 | 0.95 |
| 20 x 100,000 | 237 | 0.78 | 0.63 | 0.67 |
| 500 x 1,000, foreign queries | 575 | 0.78 | 0.64 | 0.60 |
| 500 x 1,000, nearest 10% filtered out | 748 | 0.85 | 0.66 | 0.58 |
| Random rows: 500 x 1,000 | 339 | 1.00 | 0.99 | 0.99 |
| 1 x 50 | 5.06 | 0.96 | 0.91 | 0.92 |
| 16 x 50, mixed filters | 13.5 | 1.06 | 1.05 | 1.04 |
| Text (163,860 rows, not tuned on): 500 x 1,000 | 48.7 | 0.90 | 0.79 | 0.79 |
| 1 x 50 | 0.79 | 0.91 | 0.84 | 0.81 |
| 16 x 50, mixed filters | 1.69 | 1.01 | 1.03 | 1.07 |

The parts of b9c2509 were not timed apart. Mixed batches over 4-bit codes lost about 5%, and we did not
find the cause.

## Later changes, each by itself

| Change | Result |
| --- | --- |
| Cluster by components instead of codes. Each axis has its own scale, so the codes are whitened, and the splits followed minor axes | 4,960 instead of 5,970 of 16,384 tiles reach the second half. Time: 0.95 for 1 query, 1.01 for 16, 0.99 for 500 (1M rows, 2 threads) |
| No sample for small batches. We had feared that sorted rows would raise the threshold slowly | 0.97 for 1 query, 0.82 for 4 and 0.81 for 16 on 8 threads of a very busy host; no difference on 2 |
| [Retrying a bypassed prefilter on small blocks](scan-runs.md) | 0.94 to 0.99 (1M rows, 2 threads) |

## Bounds that skip more: simulated, not built

NumPy, one segment of 262,144 rows, 100 queries at their final threshold in 4M rows, no quantization.
Percentage of the tiles that survive:

| Bound | Top 50 | Top 1,000 |
| --- | --- | --- |
| Each row from 12, 16, **24**, 32, **52** components | 30, 20, **8.5**, 4.3, **1.0** | 50, 37, **21**, 13, **4.7** |
| A box around each tile, 24 components and the norm of the rest | 82 | 91 |
| A ball around each 64, 16, 8, 4 rows | 90, 85, 80, 71 | 96, 94, 91, 86 |
| 24 components of the residuals from 256 centroids | 8.4 | 20 |
| 24 components of a separate PCA for each of 16, 256 clusters | 8.3, 8.4 | 24, 26 |

The threshold distance is about 310, and even four neighbors have a radius of 150. So each row must be
multiplied, and residual codes, which we had expected to close the gap, gain nothing.

## Built without gain

| Option | 500 queries |
| --- | --- |
| Continue the full key from the stored half key, which saves 24 of 52 multiplications (607f34e) | 1.03 to 1.12 |
| The same, storing every query's keys at a fixed address, for 128, 64 or 32 queries at once | 1.00 to 1.06 |
| Whole tiles from 4, 7 or never instead of 13 surviving rows | 1.01 to 1.04 |
| A sample twice or half as dense | 1.06, 1.01 |
| Skipping the half prefix for 0 or 3 tiles instead of 15, after it kept most queries | 1.00, 1.04 |

## What is left

At 1.1 G pairs/s/core, the multiplications of the first half take 43 ms, and those of the 30% of the
tiles that survive it 28 ms. The scan takes 182. Before the last changes, these two kernels were 31% and
21% of the profile, and 75% of the first was its multiplication loop. Single pairs and their lists were
about 15%, exact scores 8%, and the sample and whole tiles 6%. We know of no part with more than 5% to gain.
