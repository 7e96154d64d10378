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

## Workers at their limit

With 44 consumers on 112 workers, streams moved 57 to 86% of what raw TCP moved. We reproduced it on 48 workers
with 1 core and 24 consumers with 2: 300,000 rows of 64 KiB in the page cache, two copies, similar rows in the
same packs, Zipf queries, no blob reuse. A tenth of the worker processes were stopped for 15 to 50% of the time;
the raw TCP sources on those machines were not. Variants ran for 12 s each on one cluster, and are one run unless
several are listed. Raw TCP gave 8.86, 8.98 and 9.02 GB/s. Stream rates include 1.4% of narrow columns.

| Variant | MiB in flight | GB/s after 2 s | Whole run | Blobs hedged | Longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 16 | 6.51, 6.65 | 5.89, 6.27 | 5.7, 6.8% | 1,397, 421 |
| Before | 32 | 7.34 | 6.66 | 6.3% | 434 |
| Replica chosen at the request | 16 | 7.16 | 6.70 | 5.5% | 471 |
| The same without the latency estimate | 16 | 7.18 | 6.71 | 6.1% | 473 |
| Replica chosen at the request | 32 | 8.20 | 7.55 | 3.2% | 508 |
| Also no hedges | 16 | 7.87 | 7.31 | 0 | 503 |
| Also no hedges | 32, 64 | 7.06, 6.57 | 6.39, 6.13 | 0 | 1,537, 1,028 |
| Also hedge limits from the tail | 16 | 7.68 | 7.19 | 1.5% | 385 |
| **Also hedge limits from the tail** | 32 | 8.16, 8.25 | 7.35, 7.57 | 2.0, 1.7% | 370, 400 |
| The same, awaited blobs hedged later, or also by age | 32 | 8.25, 8.28 | 7.56, 7.56 | 1.6, 2.0% | 650, 500 |

| Other conditions, GB/s after 2 s (longest gap, ms) | Raw TCP | Before | After, 16 MiB | After, 32 MiB |
| --- | --- | --- | --- | --- |
| Hot packs: all jobs send the same queries | | 6.85 (1,302) | 7.47 (332) | 8.13 (498) |
| Links of 800 Mbit/s, and of 400 on five workers | 4.36 | 3.91 (1,204) | 3.91 (1,594) | 4.34 (943) |

There were three causes:

1. **A blob was bound to a replica when it entered the window**, half a second before its request. So a slow
   worker got an equal share, and the ordered stream waited for it. Now all replicas are offered the blob, and
   the first request takes it.
2. **Hedges took 6% of the workers' time.** Their limits were multiples of the mean, but queueing gives
   a long tail. They now follow the 95th percentile, in one rule instead of three. Without any hedge, gaps tripled
   during a period in which some machines were slow.
3. **Too few requests were in flight.** With 8 requests a worker, chance leaves about a ninth of the workers idle.
   The raw TCP sink has 32 MiB in flight too. The cost is longer queues for interactive reads, which was not measured.

**Wrong guess:** that a stream must remember each worker's latency, because it rarely has two requests at one
worker. A decaying estimate gave 7.16 against 7.18 GB/s without it, 7.06 against 7.33, and 4.34 against 4.31 on
the limited links. It was removed after these runs, which all had it unless stated.

**Not solved:** the longest gap of 24 streams is still 0.4 to 0.9 s, and we did not find out when it occurs. The
first second delivers a fifth of the rate, while the queries are ranked and 1,152 connections open. TLS was not run there.

On the simulated links, a 2 s pause now leaves gaps of 78 to 108 ms at 300 MB/s. At 160 MB/s, 32 MiB take longer than the initial
limits, and 5% of a 640 MB stream was hedged without a fault, which is about the initial credit.

`time_tls` compares a stream with the TLS transport alone, both ends on the same busy cores at `opt-level = 1`: 1.69 to 1.76
against 1.02 to 1.05 CPU s/GB. So where TLS's CPU time is the limit, a stream reaches about 60% of it. The transport repeats one
cached MiB, while a stream also copies from the page cache, writes to uncached buffers and verifies. Kernel TLS was not tried.

## Workers of uneven speed

These runs had the conditions of [fetch-disk-reads.md](fetch-disk-reads.md), with nearly all bytes read directly. Each is one
run of 10 s, and adds one change to the row above. Raw TCP gave 8.59 GB/s. Repeats differ by up to 4%, which
is more than most steps.

| Change | GB/s | Idle time of the idlest worker | Blobs hedged | Packets from the consumer for each MB |
| --- | --- | --- | --- | --- |
| Before | 6.42, 6.14 | 64, 66% | 20,345, 22,227 | 10.6, 11.0 |
| Replicas weighed by latency | 6.64 | 34% | 20,912 | 11.0 |
| No hedges while over 40% of the transfers are late | 6.70 | 36% | 12,314 | 11.0 |
| **`TCP_QUICKACK` off before each request** | 6.83 | 30% | 12,080 | 9.0 |
| A 5 ms sleep after each empty read; not kept | 6.79 | 45% | 10,076 | 7.3 |
| Also a read buffer of 512 KiB; not kept | 6.83 | 48% | 10,754 | 5.7 |

**Latency.** The estimate that gained nothing above gains 3% here. Under raw TCP these workers sent between 109 and 258 MB/s,
while streams left the fast ones half idle, and waited 200 ms for the slow ones against 50. A stream rarely has two
transfers at one worker, so its counts show none of that. The difference from the first trial is that a slow worker now
also declines the later blobs with which it would fill its request. Over 20 s, ratios of 1.1 to 2 gave 7.19 GB/s, 1.3 to 3 gave 7.13, and
no weighing 6.89. We chose the wider range, because declining shrinks requests when queues are short: with 400 local
workers they have 14.3 blobs instead of 14.9, and 10.8 instead of 11.2 with a slow consumer. It has not run on hundreds of machines.

On 4 local cores, `main-job` gave 3.0 to 4.1 GB/s against 2.8 to 4.0 before. Its longest gap was 81 to 93 ms, against 31 to 73 and once 219. A paused
worker keeps its good latency until its transfers are hedged, which may be the cause.

**The start.** A trace shows the first 32 transfers ending together after 300 to 600 ms, with silences of 100 to 200 ms on all
of them. A fresh process spent 27% of its early CPU time clearing pages for its buffers. All those transfers were late by the initial
limits, so the whole initial credit went into hedges that only lengthened the queue. The start still costs about half a second.

**Gaps of 3 s with a paused worker.** Two runs had gaps of 2.7 and 3.0 s. We found the cause by reading the code. A hedge to the
paused worker has no third replica, so it was never replaced, and stayed open after the first transfer had filled its blobs. With
8 of them the worker was at its limit, and the next such hedge blocked the head of the queue. Now a stalled transfer ends once its slots
are filled, and a filled job leaves the queue. Three runs then had gaps of 0.36 to 0.60 s, as without a fault.

**What gained nothing,** against 6.63 GB/s with cached blobs, or 6.79 from disk:

| Variant | GB/s |
| --- | --- |
| Cached: `SO_RCVBUF` of 2 MiB; `SO_RCVLOWAT` of 256 KiB | 6.96; 6.89 |
| Cached: requests for the front 90% of the window; awaited blobs hedged only after 1 s | 6.95; 6.85 |
| Cached: replicas compared by their exact transfer counts; late workers avoided for 100 ms | 6.73; 6.57 |
| From disk: 48 MiB in flight; the same with requests of 2 MiB | 6.67; 6.63 |

The cached runs drifted downwards in the order of this table, with the baseline last. The sent bytes of a baseline at their start
equalled those of the best, so we read no gain into them.

**What remains.** A worker spends 4.05 CPU s/GB against 3.4 for raw TCP, and a consumer 3.85 against 3.3, of which 0.5 are in the
process, the benchmark's checks included. Both are near their limits here, so halving the acknowledgments left workers idler but no
faster. Hedges add about 1.2%. Tail loss probes resend 3 to 4% of the packets, for raw TCP too.

## Why transfers do not use the shared hedge loop

`pinrank_rpc::hedge` repeats one request on equivalent candidates, and takes the first answer. A transfer's blobs have different
replicas, so its hedge is several requests, which also carry other blobs. Both attempts write to the same regions, and neither
need finish. With one loop for each blob, a stream would keep 4,000 futures and timers, and would still need this scheduler to merge them into requests.
