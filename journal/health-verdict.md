# One verdict for every duty

## Problem

Duties followed the membership, which proves only that a node reaches etcd. Six [finds](bugs/disconnected-node-keeps-duties.md) had that cause: one node without S3, or without the workers, stopped writes, reads,
erasures or repair for as long as its fault lasted. The assignment controller had its own resignation, at most once in 10 minutes, and takedowns had [delay levels](slow-catalog.md) with [two faults](bugs/slow-coordinator-keeps-takedowns.md).

## Design

Each node decides its own verdict, and publishes it in its member record. [The manual](../docs/design/health.md) has the rules. Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How do nodes compare? | A node with a bad result asks its peers to probe the same dependencies, while it repeats its own probe | Publishing counts of failed probes, as first proposed: each paused worker would cost two writes for each coordinator, and every watcher of the members would process them. Equal counts can also be different nodes |
| What is probed? | 3 search nodes and 3 workers, plus those that have failed a call | All: 10 coordinators and 382 nodes make 1,900 calls a second when idle. Round robin: it ends with a connection between every pair |
| And if no peer answers? | They are presumed to do better, once their memberships would have ended | Presuming it at once: the last coordinator of a lost zone would become unready. Never: a node that reaches only etcd would keep everything |
| One flag or several? | An order of four verdicts | One flag: a single unreachable worker of 350 must move the storage controller, but must not take a coordinator from the load balancer |
| A fault that spreads to the peers? | The clients return, and the duties stay | Staying disconnected: in a gradual outage, the last node to fail would get all requests |
| Is a store that refuses writes lost? | Only for duties | For requests too: nodes notice a read-only bucket one by one, and the last would get all reads |
| Which probe of the store? | A new request in each round, with a timeout of 1.5 s | The existing probe: after a common outage, one node's backoff would look like its own fault |
| Does slowness move duties? | No, only takedowns | The first version of the delay levels did, and a load then moved its own compactions |
| Beside 0.3.0? | Ranked duties ignore verdicts; elections need no agreement | Disagreeing: a new node would pass a table to an old one that passes it back, so nobody would maintain it. Waiting for `upgrade finalize`: the controller's resignation worked in 0.3.0 |

`check_upload_access` stays, although the proposal deleted it. Workers accept uploads too and [have no verdict](bugs/worker-without-store-keeps-work.md), and it works beside 0.3.0. The probes of 100 ms that fail single requests over also stay.

**Wrong guess:** that the controller's substitute would suffice for a search node without the store. The node still answered pings, so commits waited for its loads, and requests preferred it to the substitute. Coordinators now
treat it like a node whose membership has ended.

## Results

`test_every_duty_follows_the_dependency`, with debug builds on four cores of a busy machine: after 11 s in which all four coordinators lacked the dependency, one got it back.

| Dependency | Duties moved while all lacked it | All seven duties had moved, and the other three were unready, after |
| --- | --- | --- |
| The store | 0 | 7.5 s |
| The search node | 0 | 7.9 s |
| The worker | 0 | 8.2 s |

In 30 later runs, at load averages of 100 to 330 on 32 cores, the median was 10.0 s and the maximum 49.8 s; 8 took over 15 s. A [round without the peer's reply](bugs/silent-peer-restarts-the-count-of-a-loss.md) restarted the count then, which suffices to explain them. The test fails for a duty that it does not list, and for an election that is no duty.

**Cost.** Every 2 s, each coordinator sends 6 [small calls](bugs/probes-miss-large-packet-loss.md), and each coordinator and search node reads one small object of the store. The catalog is written only when a verdict changes: three times for a fault and its repair.

**Noise.** 10 coordinators, 8 search nodes and 50 workers ran on four cores for 100 s, with counts, takedowns and upserts. Three workers and one search node were stopped at any time, for 0.2 to 12 s each, 75 times in all.
No verdict changed, no duty moved and no request failed. One run; it has not run on separate machines.

**The test's first proxy was wrong.** It closed the connections that a process listing attributed to a blocked node. Under load the listing missed some, which healed the partition, and the reconnections kept the proxy
too busy to serve the healthy node. It now holds back everything that it cannot attribute to the allowed node.
