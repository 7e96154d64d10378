# AMX for large batches

## Problem

A large batch over row codes is bound by multiplications. Intel's AMX multiplies 16 queries by 16 rows by 64
dimensions in 16 cycles, eight times the rate of AVX-512 VNNI, and a tile already has the layout that it needs.

## Roofline

Nanoseconds for one query and one tile, in a microbenchmark on a busy guest (family 6, model 207). VNNI takes
29 for 128 dimensions at its peak, and about 55 in a scan.

| Work | 64 dimensions | 128 |
| --- | --- | --- |
| Loading and multiplying | 1.7 | 3.5 |
| And storing the sums | 3.4 | 5.2 |
| And computing the keys with vector instructions, in a later run | 7.8 to 11.8 | 14 to 20 |

The same loop varied between 5 and 14 ns from minute to minute, probably with the load of the core's other thread.
The sums must pass through memory and vector registers, so a short prefix cannot gain.

## Decision

Passes of 48 or more queries use matrix registers from about 56 dimensions on. The queries are packed once for
each block. By the method of [scan-query-fitting.md](scan-query-fitting.md), in milliseconds on one thread:

| Rows | Workload | AVX-512 | AMX |
| --- | --- | --- | --- |
| Random, 2M x 128 | 500 x 1 | 874 | 516 |
| | 500 x 500 | 958 | 630 |
| Archive, 1M x 128 | 500 x 100 | 441 | 386 |
| | 50 x 25 | 41.2 | 43.3 |
| ResNet-18, 524,300 x 512 | 500 x 500 | 896 | 786 |
| SIFT, 2M x 128 | 500 x 500 | 607 | 599 |

Through a client on 8 vCPUs, 500 x top 1,000 over 4M random rows went from 5.3 to 8.1 times FAISS, and SIFT from 7.6
to 7.7.

## Tried without gain

| Option | Result |
| --- | --- |
| Copying any 16 queries into a matrix inside the kernel, which needed no change of its callers | 0.83 of AVX-512's time on random rows, and 1.27 to 1.42 on SIFT. A matrix load waits for the stores before it |
| Matrices from 12 queries on | 1.12 to 1.49 for 14 to 16 queries. These passes are bound by memory, and prefetches cannot be spread through a matrix instruction |

## The whole request, and a second kernel

The same processor model, 8 vCPUs. Before these changes, 500 x top 1,000 through the Python client took 139 ms on random rows
(7.3 times FAISS), 125 on SIFT (8.2) and 316 on 1,536-dimension archive rows (3.6). Afterwards it took 137 (8.6), 120 (7.8) and 266 (3.8).
The servers did not run in turn, and FAISS itself moved by up to 16%, so **no gain is shown end to end**. The later binary also had the
parallel encoding below, which applied only to the archive batch.

| Rows | Largest parts of the profile | Roofline |
| --- | --- | --- |
| Random | AMX kernel 57%, single pairs about 9%, exact scores 7% | Products and their stores take 3.5 ns for a tile and query, so 14 ms. With keys, 23 ms |
| SIFT | Residual kernel 48%, exact scores 6%. Merging, encoding and the client together are under 3% | The same, from the row codes |
| Archive, scanner alone, with the new kernel | AMX kernel 36%, exact scores 23%, single pairs about 17% | Products take about 20 ms. Exact scores read 4.5 GB, which is 41 ms at 108 GB/s |

A microbenchmark of 128 dimensions, in nanoseconds for a tile and query. The 5th percentile probably stands for an idle sibling thread.

| Kernel | 5th percentile | Median on a busy guest |
| --- | --- | --- |
| The first one | 12.2 | 22.1 |
| Keys between the matrix instructions | 9.4 | 17.6 |
| And one operand kept in registers | 9.0 | 16.7 |
| And signed rows, which need no initial sum | 7.1 | 14.0 |
| And one error norm for four rows, which refines 3.6% more pairs | 5.9 | 12.0 |

**Wrong guess:** that the scan would gain as much. Its kernel went from about 19 ns to 15, and most samples wait for a matrix load or
the product after it. Below, processes of `scan_benchmark` took turns call by call on 8 threads. A ratio is the median of paired times, new over old,
and differences under 5% are noise. The server ranks 500 queries as 375 and 125.

| Change | Rows | 375 x 1,000 | 125 x 1,000 | 64 x 25 |
| --- | --- | --- | --- | --- |
| The last kernel above | Random | 0.85 to 0.94 | 1.01 to 1.03 | 1.03 to 1.06 |
| Two matrices of queries by two of rows | Archive | 0.91 to 1.00 | 0.96 to 1.01 | 0.94 |
| Prefetching a short tile in one burst, by itself | Random | 0.99 | 0.94 | 0.97 |
| Four sums for a single pair, by itself | Archive | 0.95 | 1.00 | |
| All together | Random | 0.88, 0.93 | 0.96, 0.96 | 1.04, 1.00 |
| | Archive | 0.87, 0.95 | 0.92, 0.98 | |

Editors' passes of up to 48 queries are unchanged.

| Tried without gain | Result |
| --- | --- |
| Matrices over the row codes instead of clusters, for a batch | 1.03 to 1.09 on SIFT, and 1.06 to 1.13 on archive rows of 128 dimensions |
| Two matrices by two at 128 dimensions too | 1.06 to 1.11 |
| Storing each sum after the next has started, and prefetching the next queries (kept) | 0.98 to 1.02 |
| Encoding a batch's queries on all threads when segments are fewer than threads | 0.99 to 1.01, although the profile showed idle threads there |
| Every prefetch into L2 only | 0.93 for one random query, and 0.95 to 1.04 otherwise. It had lost on AMD |

Not tried: rescoring a batch in row order, so that queries share a long vector's load. Sending query vectors as bytes might also help, because 500 x top 1
over only 2,000 rows takes 36 ms at 1,536 dimensions, and 7 ms at 128.
