# Fetch scheduling: request size and hedging

## Problem

A 256 MiB window holds fewer than 10 blobs of 64 KiB for each of 400 workers, and a message costs a
small node 150 µs. The window also covers only half a second at 500 MB/s, so a paused worker must be
noticed quickly, without mistaking a saturated link for one.

The figures come from `crates/pinrank-server/tests/fetch/benchmark.rs`, under the conditions in
[blob-transport.md](blob-transport.md).

## Request size

Blobs are queued by worker as soon as they have memory. A worker is contacted only when its first
blob reaches the front half of the window, and the request takes its later blobs too. Admitting half
a window at a time was the alternative; by arithmetic it gives under 5 blobs a request, so it was
not built.

| 400 workers, 3 runs each | Blobs a request | CPU s/GB | GB/s |
| --- | --- | --- | --- |
| Fast consumer, front half only | 8.7 to 8.8 | 0.80 to 0.96 | 5.3 to 8.2 |
| Fast consumer, whole window | 8.6 to 8.8 | 0.73 to 0.93 | 5.1 to 9.1 |
| 1 GB/s consumer, front half only | 5.7 to 5.8 | 1.24 to 1.34 | 1.0 |
| 1 GB/s consumer, whole window | 1.1 | 2.36 to 2.54 | 1.0 |

With a fast consumer, the 16 MiB limit on bytes in flight lets the queues grow by itself.

The rule was wrong twice:

1. A row larger than half the window never got its second blob requested, and the stream timed out.
2. The fix exempted the first incomplete batch. With a slow consumer that batch is at the back of
   the window, so requests fell to 1.2 blobs. Now it is exempt only while the consumer waits for it.

Requests are also small when the plan arrives in small blocks. With 37-row blocks and 32 workers
they averaged 3.5 blobs, against at least 8 with 1,024-row blocks.

## Hedging

A transfer is late when it has been silent for twice the stream's mean transfer time. Limiting the
bytes in flight keeps that time short: 16 MiB takes 56 ms at 300 MB/s, where half the window would
take 420 ms. A late worker also loses its queued blobs, so a pause costs one hedge delay.

| Simulated link, one run each | Blobs hedged, no fault | Blobs hedged, 2 s pause | Longest gap, 2 s pause |
| --- | --- | --- | --- |
| 8 workers, 300 MB/s | 0.00% | 0.52% | 114 ms |
| 400 workers, 300 MB/s | 0.00% | 0.03% | 124 ms |
| 400 workers, 500 MB/s | 0.00% | 0.02% | 68 ms |

That link is fair and loses no packets. Retransmission timeouts on a real one will cause more
hedges, which the budget limits to 5%.

[fetch-trade-offs.md](fetch-trade-offs.md) has the later changes to replica choice and request size.

## Earlier hedges

On a slow link, the hedge delay grew with the transfer time. A slow transfer still receives bytes, so fa29588 also
hedges a silence above 60 ms and four times the usual one. After congestion, the adaptive delays are long and the credit
is spent, so 95e17b3 hedges the blobs that the consumer waits for after 40 ms, with a credit of their own. The
separate timings of these two changes were lost. With both, a paused worker left a gap of 141 ms on 58 machines.
