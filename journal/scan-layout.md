# Scan layout: row-major codes plus one optional prefilter

## Problem

One scan has to serve 500-query batches (bound by arithmetic), single queries and small mixed
batches (bound by memory), and selective filters (bound by random access), in at most 200 bytes a
row at 128 dimensions.

All timings are from `examples/scan_benchmark`, 4M x 128 rows, 8 vCPUs of an AMD EPYC (family 26)
guest whose load average from other work was 25 to 70. The int8 peak moved between 1.6 and
3.1 G pairs/s/core from minute to minute, and reads between 55 and 96 GB/s. Unless noted, the
variants in one table alternated call by call in one process. Treat differences under 10% as noise.

## Decision

Every segment has row-major 8-bit codes (136 bytes). Any subset of rows is cheap to read, and 64 rows
are transposed into a tile when needed, which took 1.0 to 1.4% of a 500-query batch. So there is one
tile kernel, and no stored 8-bit tiles. The other 64 bytes go to a prefilter in tile order, chosen for
each segment. [Cluster order, integer keys](scan-cluster-order.md) and [runs](scan-runs.md) came later.

## What each part gains by itself

Median milliseconds a call, top 50 unless noted.

| Prefilter | Queries | Without | With |
| --- | --- | --- | --- |
| 4-bit, random vectors | 1 | 9.8 | 6.5 |
| | 4 | 11.1 | 8.4 |
| | 16 | 15.1 | 13.0 |
| | 32 | 13.8 | 13.8 (bypassed) |
| 48 principal components, SIFT | 16 | 10.5 | 5.6 |
| | 500 | 126 | 69 |
| | 500, top 1,000 | 164 | 118 |

Earlier experiments had rejected 4-bit codes because tens of thousands of rows survive them. They do
here too (32,000 a query), but a survivor costs one row code, not a `float32` vector. At 768 random
dimensions they are not chosen: the 4-bit error is wider than the spread of the scores.

| Masks | Always sequential | Always gathered | Cost model |
| --- | --- | --- | --- |
| 1 query, 1% | 5.5 | 1.3 | 1.2 |
| 16 queries, 15% | 8.7 | 3.8 | 3.8 |
| 16 queries, 100/90/15/1% mixed | 8.9 | 25.5 | 9.2 |

Huge pages, three alternating processes, off / on: one query 7.2, 7.3, 6.0 / 6.5, 6.1, 6.4;
500 x top 1,000: 167, 178, 223 / 180, 192, 188. That is within the noise here. In a microbenchmark a
dependent random load took 539 ns without and 365 ns with them, so the one `madvise` call stays.

## Cluster order: first estimate

Percentage of SIFT rows and 64-row tiles that survive a PCA prefix at the final top-1,000 threshold
(NumPy, one 262,144-row segment, clustered by recursive principal-axis splits):

| Prefix | Rows | Tiles | Tiles in cluster order |
| --- | --- | --- | --- |
| 16 | 8.8 | 89 | 37 |
| 24 | 3.1 | 72 | 21 |
| 32 | 1.4 | 51 | 13 |
| 48 | 0.39 | 21 | 6.0 |

A bounding box for each clustered tile skips 12% of the tiles, and a ball 8%. Cluster order matters
when the next stage works on whole tiles. Ours works on single rows, so it needs only the first
column. From the kernel timings we estimate (not measured) that cluster order with tile stages would
take 8% off the SIFT batch, at the price of a permutation in every mask. Residual codes need clusters
and were not tried.

## The kernel

Nanoseconds for one query and one tile in L1, fastest runs of a microbenchmark:

| Dimensions | Multiplies only | 6 queries at once | **4 queries** | 4, packed sign bits | 4, integer key |
| --- | --- | --- | --- | --- | --- |
| 32 | 5.4 | 8.3 | 7.8 | 7.8 | 6.3 |
| 48 | 7.9 | 11.3 | 10.8 | 11.1 | 9.3 |
| 128 | 21.2 | 24.5 | 24.3 | 23.8 | 22.2 |

Six queries spill registers while computing the keys. Packing sign bits instead of comparing was a
wrong guess: no gain. An integer key needs one scale for a whole segment, an escape for outliers and
a second proof, for an estimated 6% of the SIFT batch; only the PCA prefix has one.

Later, on a guest of family 25, for 128 dimensions on 8 threads. The 10th percentile of short rounds
stands for a core without other load; the medians are from two runs on a busy host.

| Kernel | 10th percentile, ns | Medians |
| --- | --- | --- |
| Multiplies only | 54.0 | 63.9, 69.9 |
| **4 queries** | 61.0 | 73.7, 82.5 |
| Packed sign bits | 60.8 | 73.9, 82.4 |
| A key without the error term; also without the bias | 59.3; 57.5 | 71.8, 80.5; 69.6, 78.9 |
| An integer key | 57.5 | 69.0, 77.2 |
| Winograd's inner product | 50.9 | 69.8, 77.2 |

Winograd's beats the multiplication peak here, because byte additions use other ports. It was not built:
its 7-bit codes would triple the survivors, which by our estimate leaves 9% on an idle core of this
family, and nothing on a busy one or on family 26.

## Building row codes

Median milliseconds of seven alternating runs, for 262,144 rows on family 25:

| Version | Random, dot | Random, cosine | SIFT |
| --- | --- | --- | --- |
| Four passes over a row for each error norm | 140 | 147 | 128 |
| Two passes, and prefetching the vectors | 100 | 124 | 124 |
| `black_box` before the reduction of `compute_dot` | 87 | 112 | 99 |

Without it, the compiler built the summation loop from a mixture of 128-bit, 256-bit and 512-bit registers.

## Refining survivors

Guessed at 3 ns a pair, this was the largest error of the first design.

| Version | ns a pair |
| --- | --- |
| For each query, 8 rows at a time, after a block of 2,048 rows | about 15 |
| A list of (query, row) pairs after each tile, one pair at a time | 13 |
| The same list, with a load loop and a vectorized key loop over 64 pairs | 10 |
| With the row prefetches spread between kernel calls | 8.6 |

The last three rows are profile shares from separate runs. The second version was limited by one
dependency chain from the load to the comparison. With the true cost in the model, `optimize` picks 48
components for SIFT instead of 32. In all, the SIFT batch went from 237 to 118 ms.

## Prefetching

- Two tiles ahead: 16 queries over row codes take 14.8 ms, and 24.0 without. One and four tiles
  are no different. Prefetching every second line is worse than none (17.1 against 16.1 ms).
- Survivors' rows in one burst: 147 ms for the SIFT batch; spread over 8 parts: 139.
- One noisy run suggested leaving single queries to the hardware prefetcher. Repeats showed the
  opposite (SIFT: 4.6 ms against 4.0 with software prefetch; one thread on 1M rows: 6.3 against 4.1),
  so the special case was removed.

## The cost model

`scan/cost.rs` took 3 bytes a cycle from the 8-core read rate, and 26 cycles a pair from the table
above. Gathering 15% of the rows cost about half as much as streaming all of them, and 1% about a
tenth: hence the random-access penalty of 5 and the saturating curve. The first model had a
penalty of 1.6 and 8 cycles a pair. [scan-small-batches.md](scan-small-batches.md) has the later
changes to these constants, to prefetching and to the PCA prefix.
