# Thresholds and rescoring inside one process

## Problem

With a fast kernel, top 1,000 cost far more than top 50: 296 against 171 ms for 500 queries over 4M
random rows in the first version. The difference is candidates and exact scores. The machine and its
noise are described in [scan-layout.md](scan-layout.md).

## Decision

Prove only upper bounds. Anything may raise a threshold, and one check at the end (do `k` exact
scores reach it?) makes all guesses safe. That removed the lower bound from the proof, and lets the
estimates be much tighter than a proved bound.

## What each part gains by itself

SIFT, 500 x top 1,000, 8 cores, one part switched off at a time, alternating call by call:

| Variant | Median ms | Range |
| --- | --- | --- |
| Everything on | 109 | 103-207 |
| No sampled threshold | 248 | 164-320 |
| Worst-case lower bounds instead of estimates | 130 | 111-155 |
| Rescoring during the scan instead of at the end | 124 | 119-172 |
| Neither sample nor deferred rescoring | 277 | 257-474 |
| Scalar rescoring with prefetch | 122 | 117-222 |
| SIMD rescoring without prefetch | 127 | 116-162 |
| Scalar rescoring without prefetch | 179 | 167-216 |

On random vectors the sample took the batch from 389 to 267 ms in a much noisier run. At top 50 it
changes nothing measurable at any batch size, because the running threshold is already good.
Scoring the `k` highest bounds first leaves 2,023 exact scores a query on random vectors and 1,760 on
SIFT.

## Tried without gain

- Sample strides of 32 and 128 instead of 64 for 500 queries: 192 and 210 against 183 ms. A single
  query loses from a dense sample (7.5 ms at 256, 6.9 at 1,024), so the stride follows the batch size.
- Handing estimates to the shared threshold 4 times more or less often, and buffers of 16 or 32
  candidates: no difference.
- Handing the sample's estimates over once a block: fewer locks, so it stays, but no gain showed
  above the noise.
- Prefetching 1 or 4 groups of vectors ahead instead of 2: no gain.

## Wrong guesses

- We expected 60 ns for fetching a vector to rescore. It was 285 ns: prefetching row after row, with
  the ID in between, left few page table walks in flight. Interleaving the lines of 8 rows, and loading
  IDs only for the rows that are kept, took that step from 12% to 5% of the profile.
- Selecting the k-th estimate among all candidates at every pruning was wasted on the majority that
  lie below the threshold. Only estimates above it are kept now.

## A second byte for the query

Half of the width of a bound comes from the query's quantization, which costs no memory to reduce. The
last bound of a pair now uses 12 bits. We had estimated 3% for the random batch and saw 1%, but it matters
where scores are dense. By the method of [scan-cluster-order.md](scan-cluster-order.md), on SIFT:

| Workload | Exact scores a query, before | After | Time, with the prefetching below |
| --- | --- | --- | --- |
| 500 x 1,000 | 1,605 | 1,342 | 0.95 |
| Foreign queries | 6,713 | 1,865 | 0.82 |
| Nearest 10% filtered out | 29,447 | 11,408 | 0.78 |
| 20 x 100,000 | 119,397 | 111,866 | 0.81 |

Spreading the prefetches of the next vectors over the scoring loop gives 0.93 to 0.96 by itself, on workloads
that mostly rescore. An exact score now costs about 180 ns, twice the time of streaming its bytes.

No gain at K = 100,000: selecting the k-th estimate outside the lock (0.99 to 1.05), sorting candidates by
position before scoring them (1.08), and replacing rayon's parallel sort (0.98 to 0.99).

## Known limits

- A filter that cuts exactly at a score (all but a query's best 10%) puts the threshold where scores
  are densest: 11,400 exact scores for a SIFT top 1,000 instead of 1,340. Any 8-bit row code has this limit.
- The sample's positions are fixed. Data arranged so that they hold the best rows costs a second scan,
  never a wrong answer; a test does exactly that.
