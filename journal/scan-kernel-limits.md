# How far the residual kernel is from its limit

## Problem

The residual kernel took a third of a search node's CPU, at an estimated 55% of its peak, and tile decisions, filters and refinement
took as much again. The goal was three times a node's capacity, with AVX2 as with AVX-512. **The kernels gave about 3% of it.**
[Fitting to several languages](scan-query-fitting.md#several-languages-the-mean-is-not-enough) gave 1.0 to 1.5 times.

[A later AVX2 kernel](scan-steady-state.md) unpacks pairs after all, and that entry measures what thresholds leave.

## Method

A Xeon guest (family 6, model 207) at a load average of 35 to 60 on 32 vCPUs, without hardware counters. Whole runs differed by up to 1.5 times.
`benchmarks/compare_scanners.py` therefore runs the builds call by call in turn on one core, and compares every hit. Figures are medians of
the ratios of 17 to 213 calls in one run, and differences under 2% are noise. Unless noted: 1.05M archive rows of 128 dimensions in segments
of 131,072, six languages, `:traffic`, one thread, and the scheduler with passes. No AMD processor and no real embeddings were measured.

## Roofline

Vector operations for one query and one tile of 64 rows, counted in the assembly, for groups of four queries:

| Kernel | 16 wide axes | 8 narrow axes | Key | Ports | Cycles at 52 axes |
| --- | --- | --- | --- | --- | --- |
| `avx2` | 56 | 32, and 6 to unpack | 47 | 3 | 91 |
| `avx512` | 16 | 8, and 3 to unpack | 17 | 2 | 41 |

In a pass of 32 queries for 50 hits over 1.57M rows, 17.5 need a tile under AVX2. By stage:

| Axes | 16 | 32 | 48 | 64 | 96 | 128 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Queries that are predicted to need them | 6.6 | 3.6 | 2.6 | 1.8 | 1.9 | 1.0 | 44 |
| Queries that multiply them, in groups of four | 5.3 | 3.5 | 2.6 | 1.8 | 2.3 | 2.0 | 52 |
| Tiles whose longest stage it is, % | 0 | 2 | 6 | 11 | 32 | 46 | 104 |

VNNI peaked at 5 instructions a nanosecond, so we take 2.5 GHz. A tile then needs at least 640 ns of AVX2 arithmetic, 290 ns with AVX-512, and about 330 ns
to load at the measured 14 GB/s. Whole calls took 1,430 to 1,620 ns a tile with AVX2 and 1,050 to 1,090 with AVX-512 in the quieter runs, of which the kernel is about half.

The counts and the times are from different runs and row counts, so this is an estimate: **the AVX2 kernel runs at about 80% of its peak**, and the AVX-512 kernel at 55%, with a third of its samples on prefetches: it waits for memory. The earlier
55% counted only multiplications. A kernel that cost nothing would double the scanner's speed, and one at its peak would gain 1.1 and 1.3.

The other half has no large item. Percent of 64 x top 12:

| | Kernel | Listing members, prefetching survivors | Centroids and stages | Expanding words | All else |
| --- | --- | --- | --- | --- | --- |
| `avx2` | 48 | 13 | 11 | 5 | 23 |
| `avx512` | 44 | 14 | 10 | 1 | 31 |

## What each change gains by itself

| Change | Time over that before |
| --- | --- |
| AVX2: members listed with a byte mask instead of multiplications, and words expanded four bits at a time without branches | 0.98 for 32 queries and 0.97 for 128. Apart, each was within the noise |
| AVX-512: steps that 13 or more queries need are unpacked once | 1.01 for 32 queries and 0.97 for 128. With the continuous scan, in noisier runs: 1.03 for 64 and 0.96 for 200 without filters; at 768 dimensions, 1.00 for 48 and 0.95 for 200 |
| A refit keeps the segment's clusters | 131,072 rows are refitted in 0.43 s with AVX2 and 0.35 s with AVX-512. The first optimization, whose work a refit repeated, took 1.5 and 0.76 s (one run) |

## Tried without gain

| Option | AVX2 | AVX-512 |
| --- | --- | --- |
| **Anchors** (below): 32 x top 50; 32 x top 8; 96 x top 8 | 1.02; 0.96; 0.98 | 1.00; 1.00; 0.98 |
| The same at 768 dimensions, 262,144 rows: 8 and 48 x top 12 | 1.00, 1.00 | 1.01, 1.02 |
| **Unpacked pairs** (below): 8, 32 and 128 queries; 48 without filters | 1.04, 1.03, 1.00; 0.99 | |
| A stage of 24 axes; stages of 16, 24, 40, 56, 72, 96 and 128 | 1.01 to 1.02 | 0.99 to 1.03 |
| A query with few selected rows in a tile refines them without a stage, if they cost less at 40, 20 or 10 axes each | 0.99 to 1.03 | 1.01 to 1.05 |
| Survivors may cost 1.5%, 3% or 12% of the stages instead of 5% | 1.00 to 1.02; 0.99; 1.07 to 1.13 | 1.00 to 1.03 |
| A tile is repeated at over 6 survivors instead of 2 | 0.99 to 1.00 | 0.99 to 1.02 |
| 0.3 instead of 0.2 fewer deviations for half as many selected rows | 1.00 to 1.05 | 0.96 to 1.00 |
| A cost model with 3 or 7 bytes a cycle instead of 4.5 | 0.97 to 1.00; 1.04 | 0.98 to 1.01 |
| Prefetching tiles into L2 only | 1.00 to 1.01 | 0.99 |
| Prefetching survivors' rows into L2 only | 0.99 to 1.01 | 0.99 |

**Anchors** (the commit "Try tile bounds along the directions that queries share"). The tile bound knows one query direction, so it skips almost nothing
for six languages. We found up to seven shared directions in the sample, and stored for each cluster of a tile its largest product with each. One permutation
selects each query's value. It found all six languages, and 14.4 instead of 17.5 queries needed a tile. **Wrong guess:** we expected 1.1 to 1.25. The skipped
queries were those of the shortest stage, which cost least, and every tile is still loaded for the others. Structures would also have held means of only 16
queries instead of 256. We did not try to predict stages from those products.

**Unpacked pairs** (the commit "Try unpacking a tile once for all queries with AVX2"). A buffer with two axes of a row in each 16-bit lane removes the shifts,
masks and horizontal additions from each query, and lets groups have two queries instead of four. **Wrong guess:** by operation counts we expected 16% off the kernel.
Filling the buffer took 12 to 16% of the kernel's samples, because nearly every tile has a query that needs 96 axes or more. We suspect that the rest went into
survivors, which the needless axes of larger groups had discarded.

## What the roofline leaves

- Every constant that we varied is at a flat optimum. Faster code for the same work leaves at most about 1.3.
- More needs fewer axes, and so higher thresholds: larger nodes, or thresholds that nodes share.
- Small passes with AVX-512 wait for memory, because the kernel alone issues the prefetches, and one query's long stage loads most of a tile.
- The first optimization with AVX2 spends about two thirds of its time finding each row's nearest centroid. Sums in 16 bits would save up to a third of that. Not tried.
