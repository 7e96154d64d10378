# From 147 to 543 machines

Current figures are in docs/cluster-benchmarks.md. Every figure here is one run, of 16 to 280 s.

## The rehearsal

Clusters of 24, 57 and 147 machines ran at the same time, each with 135,000 rows a worker. Batches moved
what raw TCP moved. On 147 machines an editor's search took 14.6 ms to pin, 48 ms to rank and 12 ms to
take columns. Without batches its p99 was 136 ms instead of 147, so batches were not the cause.

**Overlapping the pin** with the search had been limited to an idle coordinator, because on one machine
a pin takes 0.7 ms. It now applies unless the cluster is congested. Its gain was not measured by itself.
At full scale, 8% more rankings started than pins, which is its cost.

## The first full run collapsed

With 3 groups of 30 search nodes, almost no search succeeded. Coordinators used all 8 cores, and lost
their own membership because they could not read etcd's replies. Search nodes were idle. One coordinator
counted 1.34 million hedges for 1.47 million parts.

A ping that is 100 ms late made its node suspect, and parts on suspect nodes are hedged outside the
budget. When the coordinator itself is slow, every ping is late. So every part went to all three
groups, which kept the coordinator slow. The concurrency limit falls only when a ranking completes and
reports congestion, so it never fell.

**Wrong guess:** cold filter caches, or the simultaneous start of 60 batches. Editors alone, ramped
through 30 and 600 to 2,640 a second, started to fail within 5 s.

The probable trigger was the pacing of waves. At 150 µs for each node, rankings and takes together may
send 13,000 messages a second, and 3,600 had already cost the tunnel 0.4 cores. Groups of 8 never got there.

Three changes went in together, so their separate gains are unknown:

- While more than three pings are late, only 2 s of silence make a node suspect.
- Waves are paced at 350 µs for each node. A coordinator then sent 5,900 messages a second.
- A coordinator runs at most 384 interactive searches. This has a cost: during an etcd election the
  searches that wait for their pin fill the limit, and 4,310 were refused instead of delayed.

## Then the tail

| Step, at 2,640 searches/s | Editors' p50 / p99, ms | Takedown p99, ms | Batches, GB/s |
| --- | --- | --- | --- |
| The three changes | 74 / 1,215 | 537 | 14.6 |
| Half the jobs with 64 MiB in flight instead of 16 | 98 / 919 | 399 | 14.7 |
| No batches | 57 / 149 | 247 | |
| Batches on their own coordinators | 78 / 185 | 233 | 13.7 |
| Small files on one group for each writer; first minute of the long run | 63 / 191 | 213 (whole run) | 15.6 (whole run) |

With shared coordinators, even takes reached 0.5 to 1 s, although the CPUs were 42% busy. The batches'
plan blocks carry vectors, and arrive from 30 nodes at once; congestion of the coordinator's link is
the likely cause, and was not confirmed. Separate coordinators avoid it, but the product should pace
those takes.

**Wrong guess:** that the tail came from loading tiny segments over new connections. Refusals for
loading were too rare to explain it. The change that this guess suggested, the last row, shows
no gain beyond the noise. It also put all of a writer's small files in one group, which rebalancing cannot
split, so it was reverted after the run.

More bytes in flight gained nothing, because raw TCP is no faster: a receiver gets 510 MB/s from 37
senders, but 258 MB/s from 370.

In the long run, fetch workers and clients still had the build of the rehearsal, and search nodes one
from before the collapse. The fixes above concern only coordinators.

## What remains between 150 and 100 ms

None of these was tried.

- A search waits for the slowest of 30 nodes. Nodes owned 6 to 13 segments, and their mean pass took from
  3.5 to 17 ms in the collapsed runs. Placement could weigh nodes by their measured speed.
- The take is a second wave, of 15 ms. Narrow columns could return with the ranking.
- Between 1 and 2.5% of pins took over 64 ms, even without batches, while etcd also served 465 members'
  lease renewals. `--member-ttl-seconds` on the workers would cut that load.
