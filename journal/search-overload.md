# Overload, and nodes that share a machine

Figures are from `pinrank-bench run` with top-50 searches, mixed filters and live writes, on 4M random
rows. The cluster and the driver share 8 cores of a busy guest. Each figure is one run of 6 to 8 s.

## Who refuses

**Problem.** Each search node refused parts above 250 ms of queued work. By then the coordinator had
pinned a snapshot and other nodes had scanned their parts, and the refused part went on to the next
group. Uncached filters had no limit, and a cancelled evaluation released its permit while it still ran.

| `--nodes 1` | At 2,000/s: refused | At 7,000/s: answered a second | Takedown p99 there |
| --- | --- | --- | --- |
| Nodes refuse at 250 ms | 139 | 2,098 | 73 ms |
| Nodes report congestion, coordinators refuse | 0 | 2,564 | 49 ms |

The second build also had the cheaper routing of search-coordinator-cpu.md. A limit that follows
latency was only reasoned about: it would refuse searches during a pause, or on a table so large that
every query is slow. Queued work does neither.

**The limit started unbounded.** When the rate jumped from 300 to 9,000/s with uncached
filters, 2,200 searches were admitted and waited 1.6 s. It now starts at 384 (full-scale.md).

**Refusals cost too.** A client tried every coordinator for each refused search. Now, after all have refused
one call, a single refusal ends a read for 100 ms. By itself, with four nodes on a slower host, that
raised the searches answered a second at 4,500 offered from 1,253 and 1,244 to 1,399 and 1,450.

## Shares of one machine

Every node of `cluster up` took all cores and 60% of the memory. Options for four nodes, which form
two groups, at 2,000 searches/s; only rows of one round are comparable:

| Round | Threads a node | Groups in use | Answered a second | Refused | p50 |
| --- | --- | --- | --- | --- | --- |
| 1 | 2 | Both | 1,230 | 5,242 | 257 ms |
| 1 | 4 | Both | 1,480 | 3,547 | 302 ms |
| 2 | 4 | Both | 1,958 | 391 | 84 ms |
| 2 | 4 | First | 2,016 | 0 | 150 ms |
| 3 | 4 | First | 2,004 | 0 | 60 ms |
| 3 | 8 | First | 1,987 | 184 | 58 ms |
| 3 | 8, `--nodes 1` | | 2,003 | 0 | 41 ms |

**Choice.** Four threads, so that a lone query gets all cores, and the first group only. Passes then
held 37 queries, against 18 in round 1, and each filter is evaluated once. The limit on an interactive
pass also rose from 40 to 80 ms after round 1; the two were not timed apart. The price is that the
second group has no cached masks when a fault sends queries there.

**Wrong guess:** that a 5% hedge budget is harmless. Hedges and refusals made the idle group evaluate
every filter on saturated cores, so with shared cores a responsive node is hedged only after 2 s.
