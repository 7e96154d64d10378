# Placement groups are created for new workers, and writers balance the bytes

## Problem

About 400 workers start within a minute, and each begins to upload 8 GB at once. Two replicas fill
16 GB of each 24 GB disk, so bytes must balance within about 15%. A member can leave a group only
after all older uploads have closed, and these uploads last minutes.

## Options

| Option | Evidence | Result |
| --- | --- | --- |
| A fixed set of groups, moved to workers as they join | reasoned | Every move waits for the running uploads, so the first workers would receive everything. |
| Rendezvous hashing of groups, with no map | reasoned | Each join changes the members of existing groups, with the same wait. It ignores bytes. Kept for stores, where placement is only a hint. |
| New, empty groups for each new worker | chosen | One change of the map, with no catch-up and no wait. |

The same mechanism keeps writes available: when only `--replicas` healthy workers remain and share
no group, the writer adds one by CAS. A moving group that turns out to be empty is removed, and the
controller stops adding groups at 16 for each worker, so replacements do not grow the map.

## Balance

A simulation of 400 workers, 2 replicas and 51,200 equal packs, with exact usage at each choice
(`cargo test -p pinrank-storage --lib bulk_load -- --nocapture`). Cells are the largest deviation of
a worker from the mean.

| Workers join | 1 candidate group | Emptiest of 2 | Emptiest of 4 |
| --- | --- | --- | --- |
| one at a time | 23.8% | 1.6% | 0.8% |
| 8 at a time | 19.9% | 1.6% | 0.8% |
| all at once | 23.8% | 2.0% | 1.2% |

Random choice misses the target. The second candidate gives nearly all of the gain. We use 4, so
that a choice remains when a candidate has a paused or full member; that benefit was not measured.
The writer asks the candidates' members directly: 8 small calls for a 64 MiB pack. Publishing usage
through the catalog would cost nodes x nodes events (reasoned), and the calls also find a paused
worker before a pack is sent to it.

## How many groups

With 16 groups for each worker, a lost worker was rebuilt onto at most 16 others, each at its repair rate, whatever the
cluster's size.

| Option | Evidence | Result |
| --- | --- | --- |
| Split a lost worker's groups by a hash of the file ID | reasoned | It helps existing data too, but the same 16 to 32 replicas remain the only sources, and a link carries only 2.5 times the repair rate. Blob handles also name the unsplit group. |
| One group for each other worker, without a limit | reasoned | 333,000 groups, or 4 MB, for 1,000 workers. Every node receives the map at each change. |
| The same, up to 16,384 groups | chosen | Sources and destinations are both spread. Clusters of up to 17 workers do not change. |

`scale::measure_rebuild_of_a_lost_worker` has 64 workers in one process, 2 replicas, 200,000 files and a repair rate that is
scaled down to be the limit. Three alternating runs:

| | Destinations | Time to full replication |
| --- | --- | --- |
| 16 groups | 16, 18, 17 | 12.8, 11.8, 12.4 s |
| 63 groups | 63, 63, 63 | 3.8, 3.6, 4.0 s |

Its first version had a tenth of the files and showed 18.4 s against 0.8 s. That was false: a worker pauses only after each batch
of 16 files, and no destination had a second batch.

The planner also gave every group to the emptiest worker, so an empty replacement disk would have taken the whole rebuild. A lost
worker's groups now go to the workers with the least rebuild work. Rebalancing then fills the new disk, which copies those bytes a
second time. Drains, which are not urgent, still choose the emptiest.

There are two costs. The map is larger (below). And more pairs of workers share a group, so a second loss during a rebuild is more
likely to lose some files, in proportion as the rebuild is shorter and the files are fewer. Files that were written before keep their
groups.

## Distribution

The map is one catalog value, in which members are indexes into its list of workers. For 1,000
workers and 3 replicas it had 6,827 groups and 102,244 bytes, where 16-byte IDs would take 328 kB for the
members alone. With the groups for rebuilds it has 21,727 groups and 265,488 bytes. Their cost to etcd at each
change has not been measured on a cluster. The controller admits workers at most once a second, so a node receives one watch
event a second while a cluster starts, and none when it is stable. Fetch-only nodes take peers' and
the controller's addresses from the map and do not watch the members.

None of this has been measured on hundreds of machines.
