# A search node's peak memory

**Problem.** With `--search-memory 2300MiB`, a node peaked at 3.5 GiB while it loaded full segments
(2.97 GiB with 2400MiB on the full-scale cluster). Machines have 4 GiB, and the target is 3.

Two things were outside the budget. Four files of up to 200 MB were read at once, and each read could be
hedged. And since the allocator keeps free memory for a minute (search-latency.md), it purged whenever
the peak had grown by 64 MiB. That threshold followed the peak, so free memory could raise it again and again.

Three nodes with four threads started 5 s apart on 6.5M rows, in segments of 135,000 rows or more, so the
first two filled their budgets. Their segments took 2.0 GiB. The machine was busy.

| Build | Peaks of those two nodes, GiB |
| --- | --- |
| Before | 3.0, 2.6 |
| Files being read take at most a tenth of the budget | 2.6, 2.8; again 2.7, 2.5 |
| That, and a purge delay of 100 ms, which slows batches | 2.5, 2.4 |
| That, and a purge 192 MiB above the largest size seen just after a purge (chosen) | 2.5, 2.5 |

**Only reasoned about.** Decoding a file as it arrives would remove the second copy, but its checksum
covers the whole file, so the decoder would see unverified bytes.

## Preloads that evicted too early

On 58 machines, in groups of three nodes, one node was cut off for 5 s, and a node of the other group
was killed 7 s after it returned. No search succeeded for 7.7 s, and 19,384 were refused.

The first node's absence had moved its segments for less than 3 s. Its peers charged all of those
preloads to their budgets at once, which evicted the segments that had moved away from them. When the
placement changed back, they needed those segments again, but the obsolete loads were ahead in the queue.
The second fault then removed the only loaded copy. This is inferred from the nodes' load counts: the
busiest spent 38 s in loads.

A preload now takes memory only when its turn comes, and is abandoned if the node has lost the segment by
then. With the same faults at the same times, no request failed, and the p99 was 65 ms.
