# Sending a repeated blob once

## Problem

A consumer machine receives about 0.3 GB/s, and 500 related queries sent 32.8 GB for 1.7 GB of distinct
images. An earlier trial ([fetch-trade-offs.md](fetch-trade-offs.md)) copied a blob only within the window of
four queries, and was judged on loopback, where bytes are free.

## How far to look ahead

We first replayed real rankings of 500 x top 1,000 random vectors in a model of Belady's rule: keep the blobs that
recur soonest. The queries are one vector plus noise. Figures are the bytes sent over the distinct bytes.

| Rows, noise | Distinct rows | 4,096 blobs, whole plan | 3,300 blobs: 12,000 rows ahead | 18,000 | 30,000 | 60,000 | 3,000 blobs: 30,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200,000, 50% | 17,464 | 3.03 | 5.57 | 4.22 | 3.94 | 3.94 | 4.40 |
| 200,000, 55% | 19,381 | 3.18 | 5.44 | 4.16 | 4.06 | 4.06 | 4.49 |
| 50,000, 70% | 19,888 | 4.00 | 6.16 | 5.02 | 5.02 | 5.02 | 5.51 |

So about 24,000 rows, or six budgets, are as good as the whole plan, and **memory matters more**: a tenth less costs a
tenth more bytes. The client can read that far ahead with the existing protocol. Having the coordinator mark each
row's next occurrence would reach further, which only queries that repeat far apart need. It was not built.

## Design

- A kept blob has memory of its own, and batches copy it in tasks. So each slot has a job or one copy, and nothing
  takes nested locks, which were the faults of the first trial.
- A blob that does not recur is still received in place, so unrelated queries copy nothing.
- A batch that is mostly copied gets its buffer only within three batches of the consumer. Otherwise a window of
  20 MiB would hold 20 MiB of rows and only 4 MiB of fetches.
- The window keeps 80% of the budget times the square of the share of distinct blobs in the lookahead. That share is known from
  the plan, so no feedback is involved.

## What went wrong

- **The window absorbed the lookahead.** Reused blobs take no memory, so admission ran to the end of each plan
  block, saw no next occurrences, and dropped every blob: 80 fetches for 20 blobs in four blocks. Admission beyond
  half a budget now waits while the lookahead is less than half full.
- **The client grew from 376 to 570 MiB** in the main job, and to 466 MiB with `MIMALLOC_PURGE_DELAY=0`. The pool freed its
  largest stack first, which was that of the batches in use. It now frees the buffer that has been idle longest. **That was
  not the cause:** the peak stayed at 505 to 577 MiB, against 370 to 388 without reuse. The likely cause is the allocator's pages,
  as memory moves between blobs and batches. The window's share had been 30% times the distinct share. With the present
  rule, which keeps less where repeats are few, two runs peaked at 478 and 497 MiB. The excess is reduced, not removed.

## Results

docs/benchmarks.md has the current figures. Builds without and with reuse alternated twice on a saturated machine, so only
bytes and CPU time are meaningful (`reuse --rows 100000 --queries 500`, with the earlier window share):

| Queries | Distinct rows | Bytes sent | CPU s/GB without | With |
| --- | --- | --- | --- | --- |
| Independent | 19.9% | 79% | 0.66, 0.69 | 0.75, 0.74 |
| Zipf topics | 19.7% | 78% | 0.63, 0.67 | 0.70, 0.69 |
| One topic, 50% noise | 3.0% | 11.8% | 0.61, 0.65 | 0.36, 0.36 |
| One topic, 65% noise | 4.6% | 21% | 0.63, 0.63 | 0.44, 0.44 |

**On loopback, moderate reuse costs about 10% more CPU time** than it saves, probably because a kept blob is written
twice, to uncached memory. On 24 machines whose batches had 85% distinct rows, it delivered 7.93 against 7.16 GB/s, and
8.54 against 8.25, in one run each. Queries with no repeats at all were not timed.

The noisier topic misses the target of four times the distinct bytes. The plan, the copies and the window take about 15% of the
budget, and by the model above that is most of the distance from the optimum.

## The local main job

Reuse made the local main job slower and its client larger. Alternating runs on 32 idle cores; the last two rows are of one build:

| Build | Runs | Time, s | Client, MiB | First row, ms |
| --- | --- | --- | --- | --- |
| 8bec9d8, before reuse | 7 | 2.23 to 3.30 | 435 to 499 | 28 to 104; median 33 |
| With reuse | 3 | not printed, because the job failed its memory limit | 622 to 671 | 58 to 66 |
| Reuse off | 3 | 2.34 to 3.66 | 424 to 442 | 46 to 56 |
| Reuse off, first batch first | 3 | 2.40 to 2.42 | 421 to 466 | 22 |
| Reuse, first batch first | 4 | 2.83 to 2.94 | 585 to 637 | 18 to 50 |
| **Chosen:** on loopback, reuse only if half of the blobs are repeats | 4 | 2.30 to 2.42 | 453 to 482 | 42 to 49 |

- Kept blobs halve the window, and on loopback the bytes that they save are nearly free. The threshold is interpolated between the earlier CPU figures.
- Remote clients still have the excess memory. `MIMALLOC_PURGE_DELAY=0` lowers it to 493 to 501 MiB, so most of it is memory that moves between
  blobs and batches and is not yet purged.
- Requesting only the first batch at first cut the time from the first plan block to the first batch from 6 to 16 ms to 2 to 6.
  **The first row is not recovered:** it takes either about 20 ms or about 47, and the extra delay lies outside that interval. Its cause is unknown.

## What the excess memory is

The pool now counts the plan too, and records the peak of each stream's charges. One client on 4 cores read batches of 200 queries over 40,000 rows,
from workers that it did not recognize as local. Each row is one run of 6 s:

| | Peak of the buffers, MiB | Resident, MiB | GB/s |
| --- | --- | --- | --- |
| Without reuse | 128 | 293 | 3.8 |
| With reuse | 216 | 452 | 5.0 |
| `MIMALLOC_PURGE_DELAY=0` | 210 | 373 | 4.7 |
| `MIMALLOC_ALLOW_THP=0` | 216 | 445 | 5.6 |
| Both | 218 | 334 | 4.3 |

Consumers with 3 cores and 250 workers peaked at 253 MiB of buffers and 448 MiB resident; without reuse, with 100 workers, at 314 MiB resident.
So the buffers keep their budget. The benchmark holds 32 MiB of batches for its checks, and about 120 MiB are pages that the pool has
freed and the allocator keeps for its next request. Discarding those pages in the pool was not built: it would cost what the last row costs, and a first
touch is several times slower on the small machines. The benchmark now judges the measured peak.

## Unrelated queries

In the benchmark's batches 87% of the rows are distinct, but the repeats lie far apart. A model with its query distribution, at the granularity
of queries, gives the percentage of bytes that reuse saves:

| Queries of lookahead | 48 MiB kept | 80 | 112 | 160 |
| --- | --- | --- | --- | --- |
| 14, which the plan's memory allows for rows of 1 KB | **2.2** | 2.9 | 3.1 | 3.2 |
| 24 | 2.6 | 3.8 | 4.2 | 4.6 |
| All | 3.0 | 4.2 | 5.1 | 6.2 |

The present rules are the bold cell. Two more points would halve the window, and with it the requests and the slack for a stalled worker, so the rules stayed.
