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

## Distribution

The map is one catalog value, in which members are indexes into its list of workers. For 1,000
workers and 3 replicas it has 6,827 groups and 102,244 bytes; 16-byte IDs would take 328 kB for the
members alone. The controller admits workers at most once a second, so a node receives one watch
event a second while a cluster starts, and none when it is stable. Fetch-only nodes take peers' and
the controller's addresses from the map and do not watch the members.

None of this has been measured on hundreds of machines.
