# One code for a run of similar rows

## Problem

A photo archive is loaded shoot by shoot, so consecutive rows are similar. `pinrank-bench`'s `archive`
vectors imitate that with shoots of 8 frames. Their spectrum is flat, so a PCA prefix prunes them
poorly, and the [integer prefix](scan-cluster-order.md) made small batches 8 to 16% slower.

## Decision

A third prefilter quantizes the mean of each run of similar rows, and counts a row's distance from it
as quantization error. So the kernel and the proof are those of the row codes, and rows keep their order.
It takes 18 bytes a row here.

It is chosen only where it measures best. It gains nothing on random rows, SIFT or text, or if shoots are
shuffled. **The only data on which it was timed is synthetic**: a NumPy imitation of `archive`, 2M rows,
on 4 threads unless stated, by the method of [scan-cluster-order.md](scan-cluster-order.md). Top 10 and
top 65 stand for a node's quota of a top-50 and a top-1,000 search.

| Workload | Float prefix, ms | Integer prefix | Runs and 12-bit queries | With the new bypass | The same, AVX2 (2 threads) |
| --- | --- | --- | --- | --- | --- |
| 1 x 50 | 5.58 | 1.16 | 0.31 | 0.34 | 0.39 |
| 4 x 10, mixed filters | 4.73 | 1.08 | 0.46 | 0.47 | 0.41 |
| 16 x 10, mixed filters | 8.62 | 0.97 | 0.49 | 0.49 | 0.41 |
| 500 x 65 | 166 | 0.94 | 0.47 | 0.46 | 0.40 |
| 500 x 65, 15% filter | 61.6 | 0.96 | **1.92** | 1.02 | |
| 500 x 1,000 | 404 | 0.85 | 0.75 | 0.79 | |

## The bypass

The planner assumes that no row survives a prefilter. With runs, a sequential pass then looks cheaper
than gathering 15% of the rows. But such a filter has low thresholds, so the prefilter was bypassed, and
the bypass scanned all rows. Now a bypass gathers the selective groups, and the prefilter must beat that.

A failed try can then cost 25 times the bypass, so exponential backoff with blocks of full size, restarted
for every segment, was too expensive. `scan/schedule.rs` shrinks the next try, bypasses in proportion to
the waste, and never for more than a quarter of the tiles scanned so far. Together, on 2 threads with a 15%
filter, they give 0.56 for top 65 and 0.33 for top 1,000, and 0.97 to 1.03 otherwise.

## Tried without gain

| Option | Result |
| --- | --- |
| Seed thresholds from the means of the first 1/32 to 1/4 of the runs | 0.88 to 1.00 for 4 x 50, 0.94 to 1.12 for other small batches, 1.12 to 1.24 for 500. We had estimated 0.7 |
| Always take the row sample | 1.14 to 1.30 for top 10 |
| Blocks of 512 tiles instead of 128; of 32 | 0.97 to 1.01; 1.04 to 1.18 |
| Strips of 4 tiles | 1.06 to 1.13 |

Expanding surviving runs to rows with `pdep` instead of a loop was timed only in unpaired runs, whose
noise exceeded the difference. It stays because it lists survivors by tile, which bounding a whole tile
from its row codes needs.

## What is left

16 x 10 takes 4.2 ms. Reading the run codes takes 1.4 ms, and multiplying them 1.0. The tile kernel is 43%
of the profile, and most of the rest is 5,000 survivors a query. A 1% or 5% filter leaves few of a query's
near neighbors, so its threshold stays about as low as a run's radius, and no bound on runs can discard
much.
