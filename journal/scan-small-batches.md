# Small batches: overlapping memory and arithmetic

## Problem

Editors' passes hold 2 to 20 queries with different filters, and are most of a cluster's CPU time. They
ran at 0.84 G pairs/s/core. One core reads 13 to 22 GB/s, so a row of 4-bit codes (72 bytes) takes
3.3 to 5.5 ns, and each query adds about 0.42 ns of arithmetic. The roofline is the larger of the two.
We measured more than their sum: a tile was prefetched in one burst, unpacked, and then multiplied.

## Method

One binary differed from itself by up to 50% between runs on the machine of
[scan-layout.md](scan-layout.md). So the variants stayed loaded as separate processes on the same
cores, and took turns every one to four calls on the same queries. A ratio below is the median of
those paired times, new over old. Treat differences under 5% as noise.

Unless noted, one thread scans 1M rows, like a search node of a large cluster. Batches of several
queries use `scan_benchmark`'s `:mixed` filters. Top 10 stands for a node's quota of a top-50 search.
"Archive" is a NumPy imitation of `pinrank-bench`'s vectors under cosine; it gets a PCA prefix of 48.

## What each change gains by itself

Each row is measured against the code before it, as random / archive.

| Change | 1 x 50 | 2 x 10 | 8 x 50 | 20 x 10 | 20 x 50 |
| --- | --- | --- | --- | --- | --- |
| Prefetch, and unpack 4-bit codes, inside the AVX-512 kernel's loop | 0.53 / 0.93 | 0.52 / 1.02 | 0.73 / 0.91 | 0.97 / 0.94 | 0.92 / 0.92 |
| Cost model: 4.5 bytes a cycle instead of 3, random-access penalty 2.5 instead of 5 | 0.97 / 1.00 | 1.00 / 1.00 | 0.95 / 0.99 | 0.98 / 0.91 | 0.99 / 0.89 |
| Apply masks and list survivors once for up to 8 tiles | 0.96 / 0.95 | 1.02 / 0.96 | 0.93 / 0.99 | 0.93 / 0.95 | 0.96 / 0.96 |

The first row's two parts were not timed apart, but archive has no 4-bit codes and shows prefetching
alone. In the AVX2 kernel, prefetching inside the loop gives 0.61, 0.64, 0.87 and 1.00 for 1, 4, 8 and
64 random queries. Doing it for every batch size cost 5% at 64.

Afterwards, in a quiet minute, in milliseconds for 1M rows:

| Queries x 10 | 2 | 6 | 12 | 20 |
| --- | --- | --- | --- | --- |
| Random | 4.2 | 4.4 | 6.8 | 9.7 |
| Its roofline at 20 GB/s and 2.4 G pairs/s | 3.6 | 3.6 | 5.0 | 8.3 |
| Archive | 4.2 | 3.8 | 7.0 | 6.6 |

Archive's prefix alone would allow 3.0 to 3.4 ms. The rest is mostly the 5,000 survivors of each query,
and blocks that bypass the prefix.

### Half of a PCA prefix

A single SIFT query was already at the bandwidth limit for 60 bytes a row, so it had to read fewer. The
first 24 of 48 components are a prefix too, given their own error norm. Packing the terms as row codes
do made room for it: 56 bytes a row, of which a small batch reads 32. Survivors rise from 9,000 to
78,000 of 4M. SIFT, 8 threads:

| Change | 1 x 50 | 1 x 1,000 | 2 x 50 | 4 x 50 |
| --- | --- | --- | --- | --- |
| Packed terms and the half prefix | 0.78 | 0.96 | 0.80 | 0.95 |
| Then no sample (kept for batches that ask for under 512 rows) | 0.90 | 1.09 | 0.85 | 0.81 |
| Instead, a separate copy of the half (224 bytes a row; not kept) | 0.91 | 0.91 | 0.94 | 1.03 |

We assume that the copy is faster because the hardware prefetcher reads on into the unused half.
Unpacking the terms first cost archive passes 2 to 5%; a loop of constant length removed that. With
the survival rate that chooses a prefix, few segments used its half (0.91), hence the separate
`TYPICAL_SURVIVAL_FACTOR`. With one thread, skipping the sample changes nothing up to 8 x 50.

### Large batches and the portable kernel

Keeping estimates and pruning candidates without branches, together with prefetching the candidate
buffers, gives 0.94 (random) and 0.96 (SIFT) for 500 x top 1,000 over 4M rows on 8 threads.

The portable kernel went from 0.031 to 0.081 G pairs/s for 64 queries. Nanoseconds a pair with SSE2,
in a microbenchmark: 43 with a 32-bit sum for each pair of codes, 31 with 32-bit products, 27 with
16-bit products in one loop, and **12** with the 16-bit and 32-bit steps in separate loops over a whole
group. The same steps on arrays of one register gained under 10% in the scanner.

### Which filters share the sequential pass

Groups joined it in order of density. But many different 5% filters, with one query each, are cheapest in
that pass, and they pulled in a 15% group of 17 queries that is cheaper to gather. They now join in order
of the cost of gathering for each query. By the method of [scan-cluster-order.md](scan-cluster-order.md),
with ten different 5% filters among the mixed ones, on 4M random rows:

| Against the order by density | 16 x 50 | 48 x 50 | 100 x 50 |
| --- | --- | --- | --- |
| **Order by cost** | 1.01 | 1.00 | 0.92 |
| Also assuming 64 products a cycle instead of 128, as on this CPU | 1.02 | 1.00 | 1.05 |
| Also no sample | 0.95 | 0.96 | 1.00 |

## Tried without gain

| Option | Result |
| --- | --- |
| Prefetching 1, 3 or 4 tiles ahead instead of 2 | 0.98 to 1.17 |
| Prefetching into L2 only; non-temporal prefetching | 0.99 to 1.19; 0.93 to 1.05 |
| Touching pages a strip ahead, or prefetching survivors in bursts, to overlap page table walks | 0.98 to 1.10 |
| Blocks of 512 tiles instead of 128 | 0.96 to 1.08 |
| A sample 4 times denser; 4 times sparser | 0.98 to 1.14; 0.98 to 1.03 |
| 4-bit codes for archive instead of the prefix | 0.89 for 2 queries, 1.30 for 20 |
| For 500 queries: strips of 4 tiles, twice the reserved candidates, or the merging form of `vpcompressb` | 0.97 to 1.02 |
| AVX2: summing the products of 4-bit codes in 16 bits | 0.93 to 1.01, and 1.05 to 1.12 for 8-bit tiles in the same function. We expected 0.6, and did not find the cause |
| Winograd's inner product, which trades one `vpdpbusd` for two byte additions | Port counts promised 0.67. A microbenchmark gave 0.94 at 144 dimensions and 1.0 at 48, and it needs 7-bit codes |

## What is left

For 500 x top 1,000, an int8 peak of 2.4 to 3.1 G allows 105 to 81 ms on random rows. Before the change to large
batches, a fast run spent 6 ms on the sample, 117 on the scan and 16 on rescoring and sorting. On SIFT
these were 8, 85 and 18; the tile kernel is 48% of that profile, and refining 32,000 survivors a query
26%. No other part exceeds 5%, so 12 times FAISS needs another design, such as cluster order with
residual codes, and not tuning. See [scan-cluster-order.md](scan-cluster-order.md).

Through a client, the speedup over FAISS for one query went from 3.7-4.4 to 4.8-5.0 (random) and from
1.6-1.7 to 1.9-2.1 (SIFT), and did not move for 500 queries. The absolute times were worse than half an
hour before, and so were those of FAISS (41 to 50 ms against 28 for one random query). The p99 of
2,000 searches a second on one node was also worse: 51 to 100 ms against 41 to 43. The two builds were
not alternated end to end, so a regression there is not ruled out.

A second AMD EPYC guest, which ran nothing else, had no AVX-512 VNNI. All changes together, with its
AVX2 kernel on random rows, in five alternating runs (median milliseconds and range):

| Workload | Before | After |
| --- | --- | --- |
| 2 x 10 | 8.4 (7.9-10.0) | 7.2 (6.8-7.5) |
| 8 x 10 | 20.4 (18.8-21.2) | 18.5 (18.3-18.6) |
| 20 x 10 | 34.6 (33.9-39.9) | 34.2 (33.8-35.6) |
| 8 x 50 | 22.4 (22.1-29.5) | 19.9 (19.4-20.2) |
| 4M rows, 8 threads: 1 x 50 | 6.0 (5.7-7.1) | 5.6 (5.4-8.1) |
| 16 x 50 | 18.8 (18.3-25.2) | 20.6 (18.6-21.2) |
| 500 x 1,000, no filter | 489 (473-506) | 493 (462-577) |

That kernel is bound by arithmetic from about 4 queries on, at 0.6 G pairs/s/core.
