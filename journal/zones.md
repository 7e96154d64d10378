# Zones

## Problem

With `--store none`, 3 replicas and 18 workers, the power loss of a third of the machines left 9 of 325 files without a copy. At scale it is
1 in 27. Searches then failed for good once the search nodes restarted. Placement knew no failure domain larger than a worker.

Unless a number is given, the verdicts below are reasoned.

## Where a node's zone is stored

`NodeInfo` is positional, and one member record that 0.2.0 cannot decode fails its whole view.

| Option | Verdict |
| --- | --- |
| A field, at the next format level | Zones could not be set during the rolling restart that upgrades the nodes, so there would be two |
| A key of its own | A second watch on every node. Between the two events a view has the node without its zone, and the controller creates groups for it |
| **A record after the last field of the same value** | Chosen. Postcard ignores trailing bytes, so 0.2.0 reads the value as before |

The placement map has the same trailer, because an offline worker's zone must be known. A controller of 0.2.0 drops it, and the next new one restores it.

## The measure of spread

"Distinct zones" cannot tell 3+1 from 2+2. The number of pairs of members in one zone can, its minimum follows from the zones' sizes, and a
single swap lowers it whenever it is above that minimum. So one function serves new groups, repair, rebalancing, writers and the status.

A worker without a zone shares none. Treating all of those as one zone is simpler, but the first worker to get a name would then be the only
one of its zone, and receive a copy of everything.

## Writes while a zone is down

Every group has a member in the dead zone, and its workers stay members for about 22 s. A write hedges to at most 3 groups, each with another dead
worker, and then waits 20 s. So with zones and nothing else, a zone's failure would have stopped all writes, where it used to leave 8 of 27 groups writable.

| Option | Verdict |
| --- | --- |
| Acknowledge 2 of 3 copies | Breaks the guarantee of `--replicas` durable copies |
| Avoid a zone once two of its workers have stalled | Under a bulk load on hundreds of workers, two are always slow |
| Mark the whole zone suspect at each stall, since a ping clears that | 333 pings for each stall, and concurrent writes lose their spread meanwhile |
| Keep standby groups for each pair of zones | Four times the groups, in a map that every node receives |
| **Ping three other workers of the zone, and of the other zones** | Chosen. A healthy zone costs one round trip for each hedge. The second sample excludes the writer's own link |

A writer without a writable group used to add one. All writers of the cluster would have shared those three workers, so it now adds one for each worker.
A writer accepts only groups with the best spread that its healthy workers allow, so those groups take no file once the zone is back.

## Moves

- **Rebuilding a lost zone.** It can fill the other disks. Not rebuilding leaves two copies until an operator acts.
  pinrank rebuilds, but leaves a tenth of each disk, and cancels the unfinished moves when the zone returns.
- **A zone's workers return one at a time.** The first plan would give every group to the first worker, and a joiner cannot be replaced safely,
  because it may have the only copy. A worker therefore joins at most 4 groups at a time for the spread.
- **Rebalancing** moved from the largest worker to the smallest. With unequal zones those are always in different zones, no such move is allowed, and
  no zone would ever be evened out. It now runs in each zone first.

Giving zones to 30 workers with 290 groups took 260 copies, where 252 is the least (`placement::tests::zones`).

## Result

The scenario of the problem, with `--zone`: 27 hosts in network namespaces on 16 shared cores, a debug build, 4M rows, and 10 searches, 2 previews and 2 takedowns
a second beside batches and upserts. One zone's 9 hosts lose power for 25 s, return, and are then lost for good. No file had all copies in one zone.

| Search groups | Runs | Failed requests | Longest upsert | Longest search |
| --- | --- | --- | --- | --- |
| Ignoring zones | 2, of which one ended after the return | 0 | 0.4 s, 0.6 s | 0.1 s, 4.4 s |
| By zone | 1 | 0 | 0.5 s | 0.3 s |

A preview's median rose from 28 to 60 ms while the zone was off, because the clients had no zone, and a third of their first choices were hedged until the
workers left the membership. That cause is reasoned.

## Cost with 1,000 workers

`measure_placement_of_1000_workers`, in a build with `opt-level = 1`, one run on a busy machine. The planner now keeps its workers in a vector with
numbered zones, and finds the largest worker's groups by an index, because a zone's loss compares every group with every worker.

| Zones | Creating all groups | An idle round | Choosing a group for a large file | Planning a zone's rebuild | Map |
| --- | --- | --- | --- | --- | --- |
| 334, 333, 333 | 337 ms | 46 ms | 9.8 ms | 273 ms | 198 kB |
| 600, 300, 100 | 325 ms | 83 ms | 11.4 ms | 746 ms | 199 kB |
| 500, 500 | 324 ms | 44 ms | 9.4 ms | 331 ms | 198 kB |

Without zones the map grew by 10 bytes, and a bulk load's imbalance is 0.8%, as before.

With a store, each block of a read ranks the workers for each group. That is now one pass for each choice, instead of one selection. Copies of the two
functions in a program of their own, optimized, best of 7 alternating runs; without zones they return the same workers:

| Workers | Before | Without zones | With 3 zones |
| --- | --- | --- | --- |
| 350 | 1.9 to 2.1 µs | 2.2 µs | 2.5 µs |
| 1,000 | 3.1 to 3.9 µs | 3.9 µs | 3.7 µs |

The throughput of whole batches was not compared.

## Reads

| Option | Verdict |
| --- | --- |
| The coordinator's zone stands for the client's | Clients spread their calls over the coordinators of all zones |
| An argument of `connect` | A pickled client would carry its zone to a job's other machines. `PINRANK_ZONE` belongs to the machine |
| Only the own zone, unless it fails | Jobs in one zone would get a third of the workers |
| **Other zones count as 3 times slower** | Chosen. A stream already leaves blobs to a faster replica, from a ratio of 1.3 to one of 3. So equal latencies give the own zone 95%, and its own load ends the preference. There is no second controller |

The reply names the zone's workers once, in its header. A result of one block names only those that it uses, because 333 addresses would be
larger than most results.

## A silent search node

An independent tester paused the only search node that had a lost segment. Another node answered `DATA_CORRUPTED`, and `discard-lost` deleted 2,000 rows that were otherwise rescued once the node resumed.
A segment now counts as lost only while every registered search node answers. The same tester found that a discard ignores the inputs of a compaction whose output is lost; that is open.
