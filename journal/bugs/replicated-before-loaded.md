# `--wait-replicated` and `/readyz` succeeded before a search node had loaded anything

**Found by** an independent model's tests of the runbooks on 0.3.0, three times, and a known issue about zones.

**Symptom.** The upgrade runbook stopped all searches for 43 s. After `drain --cancel`, both checks passed in 1.1 s with no segment loaded. A node that started in an outage of the store became ready
once its loads had failed. The wait could also return before shards had moved to a new zone.

**Cause.** All of them trusted a substitute for the state. `status` read the stored assignment, whose list of unready nodes can predate a restart and covers only restarts. The command took a missing field of 0.2.0
as success. A node took the end of its first attempt as readiness.

**Fix.**

- `status` sends each owner the IDs of the latest segments that it should have, and the node counts the missing ones. It also compares each shard's owners and zones with the planned ones.
- The command waits for every undrained search node to be ready, which all releases report, and prints what it lacks.
- A node catches up again when it rejoins a group without its segments, and repeats a catch-up that was incomplete while the store was down.

| Rejected, by reasoning | Why |
| --- | --- |
| The report's `ready_shards` | Under steady writes some segment always awaits its index. And a node that lacks a table's head reports nothing missing |
| Stay unready after any retryable failure | With `--store none`, one table's offline files would take every coordinator with the search role from the load balancer |
| Count a node without the memory as a blocker | The rolling restart that raises `--search-memory` could then not start |

**Tests.** The four in `test_replica_readiness.py`.

**Cost.** One more call to each search node for each `status`, with 16 bytes for each of its segments. That call waits up to 0.5 s for running loads. During a bulk load that keeps one replica further behind, the wait does not return.
A catch-up reads one small object of the store.
