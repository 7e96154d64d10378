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
