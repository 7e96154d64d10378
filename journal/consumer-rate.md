# What limits a consumer with many workers

## Problem

3,600 batches an hour need 277 MB/s on each of 120 consumers. In [full-scale.md](full-scale.md) a consumer received 510 MB/s from
37 workers, but 258 to 280 from 370, with raw TCP too. We did not know whether pinrank could change that.

The raw TCP figures below are from a small C program, in trials of 3 s, one of each unless a range is given. Workers had one core, and the network
is tunnelled through each machine's own CPU.

## Wrong guesses

We expected the cause in TCP: each connection is idle for a second between requests, so it starts slowly again. The mean of six consumers with 100 workers:

| Variant | MB/s |
| --- | --- |
| 32 requests of 1 MiB in flight, CUBIC, all workers in rotation | 335 |
| Only 8 or 32 of the workers | 336, 344 |
| Four connections to each worker, which are idle four times as long | 332 |
| BBR; senders paced at 20 MB/s; a receive buffer of 128 KiB | 329; 330; 335 |
| 8, 16 or 96 requests in flight | 338, 336, 335 |
| Requests of 512 KiB; of 4 MiB | 330; 343 to 350 |
| The first row on the two consumers with 2, 3 and 4 cores | 351, 362, 294 |

With 36 workers, acknowledging every packet gave 434 MB/s, every second one 439 to 450, and every fourth one, by reading in 10 or 20 ms steps, 435 to 462.
So neither the congestion window, nor the size or number of requests, nor acknowledgments, nor cores are the limit.

## The limit

A consumer used 1.3 to 1.7 cores, of which raw TCP's own process took 0.1 and pinrank's client 0.3 to 0.4. The rest is the tunnel, whose stages each have one thread.
The largest entry of the profile was the kernel's search for the tunnel's socket, which grows with the number of open links: 0.18 cores at 106. In clusters of up to 256 machines all links
stay open, which is why using fewer workers gained nothing above. In a larger one, a link closes after 30 s without traffic. There, the mean of eight consumers was:

| Workers contacted | MB/s |
| --- | --- |
| 30 | 417 |
| 125 | 332 |
| 250, while the other machines checked their routes; seven consumers | 289 |
| 250, two minutes later, by `pinrank-bench` | 339 |
| pinrank's streams from those 250 | 336 |

Single consumers were between 199 and 364 MB/s in the same trial, and those of the first cluster kept their order for a minute. All these runs had at most 8 consumers,
so they do not exclude a shared limit at 120.

## What follows

- **Use few workers,** as far as their disks and their own 120 MB/s allow, and consumers with 3 cores. The busiest consumer of 250 workers, presumably one with 2, was 90% busy.
- **Do not give a job's machines equal parts.** The slower one would set its rate. The benchmark's machines then read equal parts of 75% of the queries, and divided the rest by
  their speeds. With equal parts and no reuse, streams had 96.6% of raw TCP from 100 workers, but in a run too short for any machine to wait for its partner. With the split and reuse they had 99.1% from 250,
  in batches of 200 queries. The split's own gain was not measured.
- **Reuse saves only 2 to 3%** of these batches' bytes ([blob-reuse.md](blob-reuse.md#unrelated-queries)).
- **Cold links did not delay the first row much.** With no link to any worker for about 45 s, its p95 was 383 ms for 8 streams.

## The job's idle time

In the fourth full run, jobs streamed for only 93% of their time. The cause was the benchmark's job, not the servers: a machine opened its second partition after its first had ended, and
the division by speed was made once, although steal changes a machine's speed within a batch. Now the machines take partitions from one list, as Ray and PyTorch's loader do. Each round has half
of the remaining queries, and a machine opens its next partition 8 queries before the end of the present one. So for a moment it has two streams, each with its own buffers.

Both jobs alternated against the same servers, on one busy machine with network namespaces. The consumers' links were limited to 1,200 and 640 Mbit/s, and a batch had 500 queries of 400 rows with 8 KiB blobs.

| Job | Time streaming, % | MB/s | Share of raw TCP, % |
| --- | --- | --- | --- |
| Two partitions for each machine | 90.6; 91.5; 90.4 | 177; 173; 174 | 88.8; 81.7; 80.1 |
| Shrinking partitions, opened ahead | 97.2; 98.3; 97.8 | 196; 178; 188 | 89.6; 88.7; 90.9 |

Those links are 1.9 times apart, which is more than the old division could balance. The two changes were not timed separately.

**Found on the way.** A partition of up to 16 queries was ranked at interactive priority, although admission had exempted it as part of a batch. It now has the priority of its whole request.

## Not built

If every group had one member in each half of the workers, a stream could read from one half, which by the table gains 10 to 20% at 400 workers. But streams hedge 0.7% of their blobs
without any fault, which would open a link to every other worker within a minute. So it needs much later hedges, and gives up the choice of the faster replica. On a network without
this per-link cost it would gain only larger requests.
