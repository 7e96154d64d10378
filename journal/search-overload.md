# Overload, and nodes that share a machine

The limits and the throttle below were replaced by [one admission point](search-admission.md).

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

**Refusals cost too.** A client tried every coordinator for each refused search. The first remedy was that, after all have refused
one call, a single refusal ends a read for 100 ms. By itself, with four nodes on a slower host, that
raised the searches answered a second at 4,500 offered from 1,253 and 1,244 to 1,399 and 1,450.

## The collapse at 50 million rows

**Problem.** 64 search nodes and 14 coordinators had a capacity of 7,796 searches a second. At 3 times that, 27,637 searches timed out
after 10 s, the refusals' p99 was 10.6 s, and the p99 was still 8 s afterwards. The coordinators' counters and the code showed three causes.

| Evidence | Cause | Change |
| --- | --- | --- |
| A ranking took 333 ms, but a request 390 to 800 ms, and up to 930 ms on average in the 10 s afterwards | A commit outdates about 17% of the searches at a pin of 34 ms. Each returned its permit and waited for one of 32 repeat permits, which serve 100 a second: as many as arrived. Admission refilled the freed permits, so that queue had no bound | A repeat keeps its own permit |
| 495,000 refusals by coordinators for about 132,000 refused searches; 7 for each just above capacity | A search tried coordinators until one had a free permit. So all 14 rarely refused one call, which the rule of 100 ms needed | Two attempts, and a limit in the client |
| Not counted: by the code, up to 50 pings a second for each pair of client and coordinator | Every search outlasted the 60 ms before its first ping | An answer to any search counts as a ping |

One of the four editor machines was also saturated, and sent 1 s late.

**Reproduction.** `pinrank-bench machine --rows 600000 --editor-rate 500 --takedown-rate 20 --events capacity,overload`, with 2 editors, 4 coordinators and 2
search nodes on four shared cores. One run each, with all changes of b25f718 together. The host's speed varied, so the capacities say nothing.
The last row is from real machines: 32 search nodes, 10 coordinators, and other changes to nodes and writes as well.

| | Capacity; offered | Timeouts | Refusal p99, ms | Takedown p99, ms | p99 afterwards, ms |
| --- | --- | --- | --- | --- | --- |
| d6cd6b0 | 1,364; 287% | 2,118 | 10,216 | 761 | Errors |
| b25f718 | 2,510; 314% | 0 | 90 | 317 | 81 |
| The same on real machines | 4,493; 330% | 0 | 7 | 59 | 76 |

There, coordinators refused 10,200 attempts for 102,800 refused searches, and an admitted search took 165 ms.

### The limit of 32 repeats stays, for one case

After an election, the searches of up to 3 s have all ended before their pins, and one commit outdates them all. These options were only reasoned about:

| Option | Verdict |
| --- | --- |
| They take ordinary permits | They fill the limit, and new searches are refused although the rate is normal. That was the 896 refusals of search-capacity.md |
| They run at batch priority | Each part is then a message of its own: about 17,000 for each coordinator |
| Answer from the outdated version if the commit came after the search | Nothing but clocks can tell that |
| Only searches that have returned their permit wait for one of 32 (chosen) | Under overload a ranking outlasts its pin, so none enters this queue. If the catalog is slower than the rankings, only the memory budget bounded it. So after 2 s in it, a search takes an ordinary permit or is refused |

### The coordinator's limit

The nodes' backlog misses queues in message handling, on links and in the coordinator. A latency misses the filter queue, which some search
in every window bypasses. So the signal is the greater of the two. The cut uses the concurrency of the rankings that ended, by Little's law,
because the running searches would be cut again while the old queue drains.

**Wrong guess:** that a floor of 64 would prevent refusals at 132 searches a second for each coordinator. On the real machines, the first second
had a median of 472 ms and 134 refusals, and an etcd election 354. Both left a queue that stood for 200 ms but was draining. Now the limit falls only
once it has been reached, or for 8 times the target. Simulated with all nodes at 30% speed for 400 ms, 734 refusals became none.
The price is that an overload first fills all 384 permits.

After that election two coordinators ranked 2,100 searches where most ranked about 1,500. Pings show the recovery of each coordinator up to 200 ms apart, and
a client hedges everything on the first. It now waits 400 ms: in a unit test, 30 searches make 30 attempts instead of 50.

### The client's limit

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Refuse a share of the searches that follows the recent refusals | It recovers only as fast as its window forgets |
| A window for each coordinator | 200 pairs of client and coordinator would each probe it |
| A limit on pending searches that expires | Each expiry sends the whole excess for two round trips |
| A limit on pending searches that grows with the square of the time since a refusal (chosen) | It has no modes. When the overload ends, the pending searches fall below it at once |

A model had 10 clients at 30,000 searches a second, and 16 coordinators that share a queue of 10,000 a second. Their limits fell from 384 to between 75 and 100.
Every setting answered 100,500 to 100,700 in 10 s. Of 199,000 refused searches, these were sent:

| A refusal lowers the limit by | It doubles in 400 ms | In 800 ms |
| --- | --- | --- |
| One search | 8,297 | 6,719 |
| 1/32 | 6,217 | 5,172 |
| 1/16 | 5,640 | 5,004 |
| 1/8 (chosen, with 400 ms) | 4,202 | 3,543 |

### The packets of an ordinary search

The aim was to halve them at the client and the coordinator, and **that was not reached**. Counted with `ss` on loopback, at 300 searches a second:

| Exchange | Packets | For each search |
| --- | --- | --- |
| Client and coordinator, with pings | 2.6 | 1 |
| Coordinator and search node | 2.2 | 18 on the 64 real search nodes |
| Coordinator and etcd | About 6 | 0.7 to 0.9 |

So the messages to search nodes are four fifths of a coordinator's packets, and pure acknowledgments are only a tenth of those. A catalog call sent its headers and its
body in two packets. With one, a call takes 4.5 instead of 5.9 (one run each at 200 searches a second, the newer on a debug build). The rest is probably the HTTP/2 ping with
which etcd measures the link. Fewer reads were not tried: each 10 ms that a pin waits longer outdates 5% of the searches.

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
