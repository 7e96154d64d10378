# A prefix that is fitted to the queries, with a length for each tile

The PCA prefix was later replaced by [clusters and residuals](scan-clusters.md).

## Problem

Nine in ten editors search by text. The PCA prefix was chosen with rows as queries, and text queries
defeated it: they score low against every row, and most of their norm lies in one shared direction that the
rows' principal axes miss. The scan bypassed the prefix and streamed the row codes. On a cluster, 14 queries
over 1.5M rows ran at 0.42 G pairs/s/core, and `transpose_rows` took as long as the multiplications.

## Roofline

A core multiplies 2.2 to 2.9 G pairs of 128 codes a second, and reads 13 to 22 GB/s. 2,640 searches and 360
batch queries a second over 4M rows are 12 G pairs/s: 1.5 G for each of 8 cores, which also handle the
requests. So fewer bytes are not enough, and a pair must cost fewer multiplications.

In `pinrank-bench`'s text queries the shared direction holds 73% of the squared norm. If a row's component
`h` along it is known exactly, a row of average `h` is discarded from about 52 principal components, a row
one deviation lower from 32, and one higher from 80. With tiles sorted by `h`, we estimated 60 components
and 14 of overhead instead of 144. The scan uses 65 to 75 on average.

## Decision

- A reservoir holds 512 of a table's queries. Their mean becomes the axis of the bias, which the proof
  always allowed to be any unit vector. So even the row codes and 4-bit codes gain.
- The basis diagonalizes the rows' moments plus a quarter of the queries'.
- Rows are clustered by the bias and 15 components, each weighted by its effect on the scores.
- The prefix covers all axes, the later three quarters at 4 bits, and has an error norm for each of nine
  stages. `scan/depth.rs` chooses the first stage tile by tile. Masks apply after every stage.

## Method

An Intel guest (family 6, model 207) with a load average of 20 to 65 on 32 vCPUs. Whole runs differed by a
factor of two. So the variants ran at the same time on one core, started each workload together, and were
timed by CPU time. Equal variants then agreed within 3%. One thread, AVX-512, median milliseconds a pass.
Passes of 5 to 50 queries have `scan_benchmark`'s `:editors` filters.

## What each part gains by itself

1M archive rows in segments of 40,000, 90% text queries, top 25 (top 300 for 500 queries). These variants
are from one run of an early version, before the costs of the later stages were calibrated.

| Variant | 1 | 5 | 14 | 50 | 500 |
| --- | --- | --- | --- | --- | --- |
| Before | 22.3 | 23.2 | 33.9 | 77.9 | 524 |
| Stages, fitted to the rows | 15.5 | 19.9 | 31.2 | 68.8 | 609 |
| Query axis with the old 4-bit codes | 9.8 | 12.2 | 22.8 | 65.1 | 495 |
| Stages fitted to the queries, rows not reordered | 11.4 | 14.0 | 24.2 | 58.5 | 549 |
| The same in cluster order | 11.1 | 13.0 | 22.7 | 61.2 | 503 |
| And no sample for passes of small requests | 10.9 | 13.3 | 22.7 | 51.7 | 499 |

After the calibration, against the old code in the same run:

| Rows, queries | Workload | Before | After |
| --- | --- | --- | --- |
| Archive, segments of 40,000 | 1, 5, 14, 50 x 25; 500 x 100 | 22.8, 24.2, 30.7, 66.7; 471 | 9.1, 12.4, 18.9, 44.6; 414 |
| Archive, segments of 262,144 | The same | 22.0, 22.9, 27.1, 55.3; 462 | 7.5, 10.2, 14.7, 34.1; 349 |
| Archive, 524,288 x 768, text | 1 x 50; 14 x 25 | 60.0; 77.7 | 18.2; 44.3 |
| The same, image | The same | 19.9; 48.4 | 15.6; 46.6 |
| CLIP ViT-B/32, 65,600 x 512, text | 1, 14, 50 x 5; 500 x 65 | 5.9, 8.6, 17.7; 272 | 2.7, 7.4, 14.6; 170 |
| The same, image | The same | 1.0, 4.7, 9.8; 104 | 0.8, 3.7, 9.8; 117 |
| The same image queries, fitted to text | The same | | 1.2, 4.7, 14.8; 150 |
| ResNet-18, 524,300 x 512 | 1 x 50; 14 x 25; 500 x 500 | 14.8; 38.3; 906 | 9.2; 26.5; 877 |
| SIFT, 2M | 1 x 50; 16 x 50; 500 x 1; 500 x 500 | 10.3; 24.2; 285; 575 | 12.6; 26.8; 355; 669 |

On an otherwise idle AMD EPYC without AVX-512, the old code and two copies of the new ran at the same time on
separate cores:

| Rows, queries, threads | Workload | Before | After |
| --- | --- | --- | --- |
| Archive, 1M x 128, 90% text, 2 | 5, 14, 50 x 25; 500 x 300 | 8.4, 15.7, 45.8; 423 | 5.7, 11.6, 32.7; 328 |
| The same in segments of 40,000 | The same | 8.5, 16.2, 48.9; 434 | 6.5, 12.9, 35.9; 369 |
| Archive, 1M x 768, text, 8 | 1 x 50; 14 x 50; 500 x 1,000 | 14.9; 38.8; 959 | 9.2; 28.6; 728 |
| The same, image | The same | 7.2; 26.6; 973 | 7.8; 20.1; 736 |
| SIFT, 4M, 8 | 1 x 50; 14 x 50; 500 x 1,000; 500 x 1 | 4.3; 12.5; 285; 155 | 4.8; 12.9; 284; 140 |

The image rows are crops of about 330 photographs, so they cluster more than an archive would. The texts are
WordNet nouns and definitions.

Real CLIP confirms the direction, but not its size. Its text queries need 370 to 512 of the 512 components,
and 2% of the rows survive all of them. Without fitting, the stages gain nothing for them (5.9, 8.8, 19.6
and 287 ms). The batch gains only from the bias axis: 1,205 refined rows a query instead of 5,550. A single
text query still costs three times an image query, against six before.

## The price

- **SIFT loses 10 to 25% on this CPU**, and from -10 to 11% with AVX2. Two fixed stages of 24 and
  52 bytes suited it exactly, and needed no decision for each tile. That bookkeeping is 8 to 12% of a batch
  and 29% of a single query. Listing survivors without branches and a leaner loop recovered little. We kept
  one design, because every embedding model gains from it in small passes. 5ae75f9 has the old one.
- 106 bytes a row instead of 66 at 128 dimensions, and about as many as before at 768.
- Fitting 1M rows of 128 dimensions takes 3 core-seconds in large segments and 4.7 in segments of 40,000, about
  twice as long as before. The float64 projection is a quarter of it. A table that gets text queries is
  fitted twice.
- Reordering the mask of a filter that is used once costs 2.5 times the scan of its query, so the server
  applies a broad one to the candidates instead.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| Each longer stage removes three quarters of the survivors | True candidates survive every stage, so SIFT ran at 97 components and took twice as long. One tile in 64 now also runs the shorter stage, to measure the gain |
| That measurement is enough | When every query survives, the shorter stage looks no worse. Scans stayed at 43 components and repeated 91% of the bounds, for 1.37 times the time |
| A later stage costs only its arithmetic | In a small pass its codes are not prefetched. Charging 2.5 times their load took 5 queries from 14.8 to 11.9 ms |
| One survival rate describes a prefix | It chose 4-bit codes for archive. The estimate now takes the best stage for each tile of a clustered sample |

## Tried without gain

| Option | Result |
| --- | --- |
| Scanning the first 1/32 of every segment first, where text queries have their best rows | 0.94 to 0.99 on archive and 1.00 on SIFT. Not worth holding every segment's encoded queries |
| Prefetching into L2, four tiles ahead | 0.91 to 1.07 |
| Prefetching whole mask ranges after their first lines | 0.98 to 1.00 |
| Clustering weights that are the square root of the effect on scores | 0.98 to 1.03 |
| A query weight of 0 or 1 in the basis, instead of 0.25 | 1.18 and 0.96 for a single CLIP text query, and at most 1.06 otherwise |
| Skipping two stages instead of three | 1.06 to 1.15 for a SIFT batch |

Not built: residuals from a centroid for each tile. We estimate 40 instead of 74 operations for each
pair on archive, but only because its 1,024 clusters are far apart, and only in segments that are large enough
to fill tiles with one cluster. On SIFT [they gain nothing](scan-cluster-order.md). Lookup tables for 2-bit
codes need as many instructions as a prefix with the same error.

## What is left

For 100 queries over segments of 40,000 rows, the prefix kernel is 59% of the time, at 3.1 vector operations a
nanosecond of a peak of 4. Decisions for each tile and prefetching survivors are 11%, and encoding each query for
each segment 9%. One basis for a whole table would remove half of that, and most of the fixed cost of fitting.

## Several languages: the mean is not enough

0.2.0 stopped storing fitted structures, and so fitted only to queries whose mean differs from the rows'. Six languages' offsets cancel
(squared shift 0.14 of the variance; the limit is 0.25), so it never fitted to the target's own traffic. No test had several offsets.

| Rule | Result |
| --- | --- |
| Always fit | Every restart refits every table, also for image queries |
| Also fit if the queries' mean squared cosine is over four times that of random vectors (a prototype) | Real rows are concentrated themselves, so queries like them would be refitted after every restart. Not measured |
| **Also fit if it is over twice that of the vectors that the segment was fitted to** | Chosen. The rows' value comes from 128 row codes, so the stored format is unchanged and a restart reads no vector for it |

The rule has one direction: structures that were fitted to concentrated queries also suit the rows, because the basis covers both.
One run on a busy Xeon (family 6, model 207), 1.57M archive rows in segments of 131,072, mean milliseconds a call:

| Kernel | `8x25:traffic` | `24x25:traffic` | `48x50:traffic` | Refined rows a query in the last |
| --- | --- | --- | --- | --- |
| `avx2` | 20.4 to 16.0 | 36.1 to 27.4 | 68.8 to 46.0 | 3,660 to 2,344 |
| `avx512` | 17.5 to 13.1 | 22.6 to 21.8 | 38.3 to 27.9 | 2,207 to 1,167 |
