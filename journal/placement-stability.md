# Keeping shards in place

## Problem

On 32 search nodes whose hosts took 11% on average, the controller moved 17 to 33 shards in every 10 s for two minutes. Each move costs a load and an optimization on a busy
node, and refused parts rose to 0.3 a search. The [ring](search-layout.md#cutting-the-ring) had also raised the tests' limits on moves up to sixfold.

## The model

`cargo test --workspace --lib placement::tests` runs the real planner on 32 nodes in four groups with 200 segments, for ten minutes. Each sample of a speed is up to 30% off.

- **Passing steal:** each node alternately loses 20 to 50% for 10 to 60 s, and nothing for 20 to 120 s. The old planner made 24 to 27 moves in 10 s, as the real one had.
- **Lasting steal:** a quarter of the nodes lose 25 to 44% throughout.

## Causes

1. The error of a speed was two standard errors over 48 s. That describes independent noise, but steal is a level that changes. Half a minute of it passed for a slow machine.
2. Any imbalance cut the whole ring again, from a fixed origin and by every node's present weight. So all cuts followed the noise, and the shifts added up along the ring.

## Options

Moved replicas, for three seeds. The last column is the older test, in which 4 of 48 nodes become 20 to 50% slower; single shards moved 20 there.

| | Passing steal | Lasting steal; the slowest node's time over the mean | 4 of 48 |
| --- | --- | --- | --- |
| Before | 1,468, 1,596, 1,439 | 191, 166, 213; 1.15 | 112 |
| Local shifts alone | 520, 660, 593 | 73, 78, 72; 1.17 | 24 |
| The fastest period alone | 0, 0, 0 | 210, 191, 234; 1.10 | 96 |
| **Both** | 0, 0, 0 | 63, 65, 70; 1.17 | 27 |
| Both, with periods of 24 s instead of 16 | 0, 0, 0 | 62, 65, 71; 1.17 | 25 |
| Both, with a tolerance of 1.10 instead of 1.05 | 0, 0, 0 | 41, 45, 49; 1.23 | 16, and too uneven for that test |

**The fastest period.** A node counts as overloaded only at the speed of its best 16 s within 90 s. That needs no timer, and the report keeps its fields.

**Local shifts.** An overloaded node gives up one outer shard at a time, to the side on which less load must move to make room. Its neighbours may grow to 1.05 times the time
of the best cuts, and pass on the rest. The other cuts stay, and with them the groups' alignment. A node that is slow only within its error keeps its load and gets no more. If no such shift exists, or it would
put more replicas into one zone, the ring is cut as before.

The moves of the old planner bought nothing under passing steal: its last imbalance was 1.70 to 1.80, against 1.53 to 1.73 without any move.

| Rejected, by reasoning | Why |
| --- | --- |
| Measure speed by CPU time, without steal | Lasting steal does lower a node's capacity |
| Move only if the other groups cannot absorb the load | With four groups even a node at half speed would stay overloaded, and weighted arcs had lowered the p99 of such nodes from 53 to 44 ms |
| Local shifts for a new member | A ninth node would get about half of its share, and a 65th nothing. It still moves 45 of 160 segments, where single shards moved 15 to 18 |

## The limits of the tests

Three limits were raised with the ring, and the earlier ones cannot hold with it. A node has only two neighbours, so any other node gives up or gains rows only through a chain of moves.

| Change | Limit with single shards | The best arcs with that many moves | The fewest moves for balanced arcs | The planner |
| --- | --- | --- | --- | --- |
| A ninth node beside 8 with 20 segments each | 18 | Some node keeps 20, so no search gets faster. For 19 on each, the cuts shift by 1, 2, 3 and 4 on both sides: 20 moves | 40, for 18 on each | 45 |
| That node falls to half its speed | 9 | Its neighbours get 22, which is 1.17 times the mean. The same test allows 1.12 | 12 for 20 on each, and 20 for 19 | 21 |
| One of 4 nodes with 10 each is gone | 10 | 15, 15 and 10 | 12, for 14, 12 and 14 | 20 |

These bounds are counted, not searched. The planner exceeds them because it cuts from a fixed origin, which keeps the groups' arcs aligned; a free origin was not tried. The tests now allow no move more than it makes.

## The target of a move

A commit preloaded its segments only on a shard's owners. A target that had reported the shard as ready could so become its owner without the new segment, and then refused every search until
it had loaded it. Targets now get the preload too. A compaction waits for them; new rows do not, because a target serves nothing yet.

None of this has run on separate machines.
