# Clusters and residuals instead of the PCA prefix

## Problem

Editors' searches were bound by the scan, and an AVX2 core cost three times an AVX-512 core. A prototype with one index
for a whole node, centroids and 4-bit residuals had answered 2.0 times as many archive queries with AVX-512 and 4.5 times
with AVX2. It had one language, clusters of 1,500 rows, and no proof. The goals were 2 and 4 on archive, 1.3 and 2 on
real embeddings, and 1 and 1.5 on random rows. **No goal for a gain was reached.**

## Decision

- Each segment has its own clusters, because masks, files and compaction work on segments. A cluster then has 40 to 250
  rows, and padding it to whole tiles would add 12% to over 100%. So a tile mixes up to eight clusters. Three bits of a row's
  scale select its cluster's minimum key with one byte shuffle.
- Keys have 16 bits, so AVX2 needs one multiplication instead of two. A scale for each row keeps the codes' norms, and so
  the overflow bound, nearly constant.
- Each query predicts its own stage for each tile. The prefix chose one stage for all queries.
- k-means runs on the 8-bit row codes. A seed is halfway from a centroid to a distant row: it takes a missed cluster, but
  does not split noise. It finds 1,040 clusters among archive's 1,024.

The prefix was deleted, with its AMX path. We had no Intel machine, so batches with AMX may have lost.

## Results

Queries for each core over e4fb4e4, for 8 and 32 editors' queries (top 25) and for a batch of 500. 1.5M rows of 128
dimensions unless noted.

AVX-512: a busy Zen 5 guest, one thread, CPU time. Both versions ran in one process, in turn, and every result was compared.
The median of three runs is given, and the worst for 32 queries. AVX2: an EPYC without AVX-512, in turn, medians of six runs.

| Rows, queries | AVX-512: 8; 32 (worst); 500 | AVX2: 8; 32; 500 |
| --- | --- | --- |
| Archive, image | 1.08; 1.31 (1.30); 1.52 | 1.9; 2.4; 2.2 |
| Archive, one language | 1.10; 1.35 (1.30); 1.32 | 1.6; 2.3; 1.9 |
| Archive, six languages | 1.10; 1.22 (1.20); 1.19 | 1.8; 2.0; 1.7 |
| The same in segments of 40,000 | 1.00; 1.08 (1.06); 1.05 | 1.8; 1.9; 1.6 |
| SIFT (1M with AVX-512) | 1.01; 1.12 (1.04); 1.02 | 1.1; 1.6; 1.3 |
| MiniLM, 163,000 rows | 1.07; 1.11 (1.10); 1.09 | |
| ResNet-18, 262,100 x 512 | 1.07; 1.23 (1.18); 1.02 | |
| Archive, 524,288 x 768: text, image (one run) | -; 1.21, 1.03; 1.27, 1.17 | |
| Random, with 4-bit codes and 16-bit sums | 1.01; 1.02 (0.99); 1.00 | 1.09; 1.09; 1.00 (three runs) |

The price: optimizing 262,144 rows takes about 1 s instead of 0.5 with AVX-512, and 2 s instead of 0.6 with AVX2, half of it
in the assignment of rows. Random rows take 0.6 s instead of 0.1 to find that they have no clusters. At 512 and 768 dimensions
a row takes 10% more memory; at 128, 4% less. Segments of 40,000 rows still cost 12% more than large ones with AVX2.

## Roofline

With VNNI, an axis of a tile takes 0.17 ns, and a core reads a whole tile in about 200 ns. For 32 queries over 1.5M rows:

| Queries | Mean axes | Tiles skipped | Multiplications | Reads | Measured |
| --- | --- | --- | --- | --- | --- |
| One language | 20 | 52% | 2.5 ms | 3.5 ms | 17 ms |
| Six languages | 59 | 2% | 7.4 ms | 5 ms | 25 ms |

The guest's cores were shared, which cost up to a factor of two. The kernel is 40 to 50% of the profile. Listing and prefetching survivors
is 12 to 18%, choosing stages 7 to 10%, and copying masks 2 to 8%. A pass of 8 or more queries reads nearly every tile up to its
last stage, which is why small passes gain least.

Six offsets hold most of a text score's variance, and a cluster of four tiles cannot be sorted along all of them. So
no tile bound helps, and residuals only shorten the stages from about 90 axes to 59.

## What each step gains by itself

Timings varied by 15% even in turn, so most steps were judged by counts: mean axes, and rows refined for a query.

| Step | Effect |
| --- | --- |
| 16 leading axes at 7 bits instead of 4 | At about equal settings, SIFT: 30 to 26.5 axes and 3,000 to 2,350 rows. Six languages: 67 to 59 axes and 4,180 to 3,150 rows |
| Dissolving clusters that gain less than 16 rows' residuals | 1,306 to 1,062 clusters |
| Bias and product combined as a root of squares in the prediction | The whole bias range needed 31 axes for one language. 0.4 of it, with a smaller margin, doubled the refined rows. Now 21 axes and 1,370 rows |
| No unrolling of the 7-bit loop with AVX-512, and one prefetch for each line in large batches (not timed apart) | SIFT batch: 0.84 to 1.0-1.2 of e4fb4e4 |
| Other sample offsets in each segment | A batch over 38 segments retried 65% of its queries, because each segment sampled its first and best row. Its speed rose from 0.46 to 0.87 of that of e4fb4e4 |
| Prefetching centroids and summaries, cached sort keys | 1.03 to 1.15 |

## Tried without gain

| Option | Result |
| --- | --- |
| One cluster for random rows with AVX2 | 77 to 82 ms in three runs and 118 to 134 in six, against 92 to 96 before. We did not find the cause. Such rows keep the 4-bit codes, which AVX2 now sums in 16 bits |
| Under l2, ordering and predicting by the residual's norm only | SIFT needed 40 axes instead of 33. We had expected the linear part of the bias to mislead the prediction |
| Letting survivors cost 10% or 25% of the stages instead of 5% | Up to 1.3 times the time. The profile shows survivors waiting for their prefetches |
| Prefetching four tiles ahead, or the first stage while stages are chosen | 0.97 to 1.13 times the time |

## What is left

[Seeds](scan-seeds.md) followed. A threshold at twice the final rank, given in advance, gains another 1.2 to 1.4. Scanning each query's best clusters in all segments
first might get half of that, but needs every segment's encoded queries at once. Reading 24 of a tile's 80 lines takes twice as long as
reading 24 adjacent ones, so an array for each stage would help single queries. Encoding and planning still cost about 3 µs for each query and segment.

## Against FAISS before the clusters

docs/benchmarks.md has the figures with clusters. The SIFT batch with AVX-512 is at 5.9 times FAISS, where 0.1.0 had 9.1 on the same processor
family. The two were not run in turn. Fitting structures to queries had cost up to 25% there, and the rest is not explained.
[scan-seeds.md](scan-seeds.md) later ran the scanners in turn.

The table gives FAISS's median milliseconds over those of one node. Random and SIFT have 4M rows of 128
dimensions. The AMD EPYC (family 25, without AVX-512) ran nothing else, and had three runs. The Intel guest (family
6, model 207) had five runs beside other work on 32 vCPUs, at a load average of 30 to 45. For Archive and CLIP that
was 85 to 110, and runs differed by up to a factor of 2.7, so those ratios are rough. Under that load, random batches
gave 4.9 and 8.2. The last column is a family 26 EPYC with AVX-512 (0.1.0).

| Request | Rows | EPYC, `avx2` | Intel, `avx512` | Intel, `amx` | Family 26 |
| --- | --- | --- | --- | --- | --- |
| 500 x top 1,000 | Random | 1,278 / 542 = 2.4 | 1,185 / 225 = 5.3 | 1,209 / 150 = 8.1 | 1,187 / 262 = 4.5 |
| | SIFT | 1,654 / 360 = 4.6 | 1,284 / 168 = 7.6 | 1,234 / 161 = 7.7 | 1,232 / 136 = 9.1 |
| | Archive, 500,000 x 1,536, text queries | 2,086 / 1,176 = 1.8 | 4,218 / 1,427 = 3.0 | 4,623 / 1,125 = 4.1 | |
| | CLIP, 65,600 x 512, text queries | | 511 / 301 = 1.7 | 563 / 193 = 2.9 | |
| 1 x top 50 | Random | 27.4 / 6.2 = 4.4 | 40.9 / 5.9 = 6.9 | 50.3 / 6.1 = 8.2 | 32.8 / 6.0 = 5.5 |
| | SIFT | 9.8 / 4.8 = 2.1 | 13.5 / 4.1 = 3.3 | 13.6 / 3.8 = 3.6 | 11.8 / 4.5 = 2.6 |
| | Archive, 500,000 x 1,536, text queries | 70.4 / 12.8 = 5.5 | | | |
| | CLIP, 65,600 x 512, text queries | | 13.5 / 4.0 = 3.4 | 14.1 / 3.9 = 3.6 | |
