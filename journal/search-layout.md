# A ring of arcs, and one replica choice

**Problem.** On separate machines a search had 15 parts where a group has 8 nodes, and 26 with four groups. Shedding moved single shards to
[scattered replicas](search-routing.md), so each slow node added parts on most other nodes. It did not hide those nodes either: in a run on 32 search nodes, the 9 that lost
25 to 44% to their hosts kept 50 to 65% of a healthy node's work and gave 71% of the last replies. The mean part took 31 ms on its node, and the mean ranking 105 ms.

## The simulation

`scatter/tests/simulation` runs the real coordinator against modelled nodes. It modelled passes; now each segment lists its waiting parts, as in the
[continuous scan](search-scheduling.md#the-continuous-scan). A part then ends one cycle after it arrives, **however few segments it names**. So giving a slow node
fewer shards of a search does not speed that search up. Only leaving the node out does, or lowering its load.

A large machine costs 1.9 ns a row for each scan and 0.068 ns for each row and query, 430 µs of a core for a part, and 150 µs for a message. The bursts of steal
are **assumed**: 1 to 7 ms, and 10 to 110 ms for one in a hundred. They decide the p99, so trust the ratios below more than the figures.

| Shedding, times in ms | Real machines | Model |
| --- | --- | --- |
| 16 nodes in 2 groups at half the rate: ranking; p99; parts for each node | Mean 59 to 76; 199 to 305 with the pin; 1.85 to 2.0 | p50 68; 179; 1.79 |
| Their capacity, searches a second | 2,091 and 2,440, beside half the batches | 1,792 beside all of them |
| 32 nodes in 4 groups at the full rate | Mean 87 to 128; 201 to 293 with the pin; 3.1 to 3.3 | p50 92; 244; 2.45 |

The first two rows are from the simulation before shedding was removed. One run of it took 14 s of CPU, so the last row and the tuning below used a throwaway
model of the same nodes and rules in 60 lines, without message batches. For the last row, it gained a delay of replies that the node does not see, with a mean of 50 ms times its
steal. The real run had 38 ms at the median between the slowest node's own time and the ranking's. The simulation has that delay too.

## Layouts

With the final replica choice, and equal arcs whatever the speeds. p99 in ms for three seeds, and parts for each node of a group, hedges included:
`PINRANK_SIMULATION_CASE=1 PINRANK_SIMULATION_SEED=1 cargo test --workspace --lib compare_layouts -- --ignored --nocapture`.
A tenth of the nodes are stopped for 20 to 50% of every 10 ms in each case. "Steal" means that a quarter lose 25 to 44%.

| Case: nodes, groups | Ring (chosen) | Mirrored sets | Scattered |
| --- | --- | --- | --- |
| 0: 16, 2, steal, half the rate | 167, 188, 194; 1.21 | 224, 214, 226; 1.02 | 187, 198, 182; 1.53 |
| 1: 32, 4, steal | 141, 153, 131; 1.18 | 128, 200, 133; 1.02 | 146, 163, 161; 1.69 |
| 2: 40, 4, steal | 110, 118, 111; 1.18 | 106, 118, 112; 1.02 | 130, 128, 124; 1.88 |
| 3: 32, 4 | 52, 52, 56; 1.03 | 53, 52, 51; 1.00 | 58, 56, 57; 1.24 |
| 4: 32, 2 | 47, 46, 46; 1.06 | 49, 49, 50; 1.00 | 49, 48, 59; 1.24 |
| 5: 32, 4, a node is lost | 51, 60, 56; 1.10 | 51, 70, 61; 1.00 | 64, 64, 62; 1.74 |
| 6: 32, 2, a node is lost | 47, 51, 86; 1.11 | 78, 75, 73; 1.00 | 69, 60, 82; 1.68 |
| 7: 40, 4, every third at half speed | 63, 97, 72; 1.13 | 77, 106, 71; 1.01 | 65, 100, 84; 1.59 |

With four groups, mirrored sets are as good until several slow nodes meet in one set. With two, a lost node doubles its partner's load, where the ring spreads it to about
4/3 on every node of the other group. They also need groups of equal size. **Under the measured steal, no layout reaches a p99 of 100 ms on 40 nodes.**

Offsetting each of four groups by a quarter of an arc gave 1.50 parts, against 1.32 with only two offsets, at the same p99 (throwaway model, before the rule that removes parts).

## The choice

Each shard goes to its cheapest owner. A request draws one random cost for each group, so it changes groups only where the nodes' own costs differ by more. That is weighted
rendezvous hashing with shared draws: it needs no knowledge of the layout, and so also serves while shards migrate. Each row adds one change, in the throwaway model with 32 nodes in 4 groups under steal:

| Change | p50 / p99, ms | Parts |
| --- | --- | --- |
| Shedding on scattered replicas | 94 / 239 | 2.43 |
| The ring; the node's own time to the 5th power, averaged over 200 ms; the hedges below | 77 / 168 | 1.22 |
| The latency that the coordinator observes | 70 / 162 | 1.24 |
| Its root mean square | 68 / 161 | 1.25 |
| Cancelled messages count as samples | 68 / 155 | 1.25 |
| The 7th power over 400 ms, and a small part is removed if other chosen nodes cost little more | 69 / 160 | 1.15 |
| The unanswered parts, to the 4th power | 64 / 148 | 1.17 |

The last row matters most under overload. Without it the choice oscillated between groups: the simulation answered 3,754 searches a second, against 4,412 with shedding, and 4,371 with it.
**Wrong guess:** that the old choice of the group with the least pending work was only a tie-break. It was the damping.

Averaging over 1 s let a node that became slow build a queue first: 190 ms at p99 with two groups, against 118 over 300 ms. Adding the age of the oldest message to the delay gained nothing. Independent draws instead of
rotating quantiles gave 106 instead of 115 ms, but 1.33 parts instead of 1.24.

### Hedges

A continuous scan answers several times in each cycle, so a silence of one mean latency already shows a stall, if a message is then twice that old. That alone lowered the p99 from 143 to 115 ms.
Half of that silence gave 105 ms, but 1.38 parts. A larger budget changed nothing.

**It first made two adjacent slow nodes collapse**, at 300 ms each. They hedged each other's parts, and the budget of 5% of all work is more than the whole load of the shards that they share.
Scattered replicas had hidden that. A search now hedges only on a node whose usual delay is less than the part's age.

### Loading replicas

The real run had up to 2.2 refused parts a search for 30 s. Its logs name the same few shards on three owners at once, so these were probably new segments that one replica had loaded, and not moves. Every
search paid a round trip to learn that again. A coordinator now remembers a refusal for 500 ms. The simulation has no loads, so this was not measured.

### With real processes

Eight nodes of 0.2.0 under `cluster up`, with 24 shards of 132,000 rows, were upgraded one at a time while one client compared every search with brute force. 29 of the 48 replicas
moved. None of 1,849 searches failed or was wrong, and the longest took 57 ms. A search had 4.1 to 4.2 parts before and after, where a group has 4 nodes, and 4.6 with a node killed.
That cluster prefers its first group, so this shows the migration and not the choice.

Eight one-core search nodes in two groups, on a busy machine, had 4.2M rows, 500 searches a second and two slowed nodes. A search had 5.1 to 5.4 parts, lookups and batches included, against 5.2 to 6.3 with 0.2.0. The p99 of
four windows was 86 to 182 ms against 93 to 739. These are debug builds with different scans and one run each, so they rank nothing.

### On separate machines

One run before and one after, each on 32 search nodes of 8 cores in four groups. The second had tiny blobs, other hosts, and also the new admission and faster scans, so the layout's own gain is not known.

| Steady windows | Shedding | The ring |
| --- | --- | --- |
| Editors' p50; p99, ms | 85 to 156; 200 to 500 | 61 to 89; 153 to 209 |
| Mean ranking, ms | 105 | 67 |
| Parts of a search, with batches, lookups and hedges | 26 | 11.6, or 1.45 for each node of a group |
| Shard moves in 10 s | 1 to 7 | 17 to 33 |

**Both goals are missed:** a p99 of 100 ms, and 1.2 parts for each node. The simulation had predicted a ranking of 61 ms and 1.18 parts. What to try next:

- Seven slow nodes did 11% of the work but gave 59% of the last replies. The delay's exponent leaves them a share; batches could take that share instead of searches.
- The moves began after 20 s, when the probes had established speeds from 0.5 to 2.6 billion pairs a second, and went on for two minutes. Fast nodes did most of the loads, so the cause is probably new cuts by
  speed and not compaction. Under steal such cuts gain no latency in the model. Cuts near the present ones, or a longer window, would move less.
- Refused parts rose to 0.3 a search during those moves. A commit preloads a segment on the owners of its shard, but not on the target of a move, which may be the cause.
- One stall of a coordinator fired 5 to 7 hedges in one search. The shorter silence makes that likelier.

## Cutting the ring

The stored owners keep their format, so nodes of 0.2.0 route by them. The planned arcs are in a trailing record; without it they are derived from the owners' positions.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| Where are the cuts? | They minimize the slowest node's load, and are otherwise nearest to the quantiles of the rows plus room for one more shard on each node | Quantiles of the rows alone: with few segments, most nodes get no unused shard for new rows |
| Which weights? | The group's median, unless a node differs beyond its error | Measured weights: their noise shifts the groups against each other, and each sliver costs parts |
| Each table or their sum? | The sum. Commits spread each table evenly around the ring | Both, as before: arcs leave no freedom for it. A small table of 0.2.0 beside a large one is balanced only by chance |
| The migration | Ordinary moves; a node above its planned load takes shards only from one that is further above | Keeping one group's scattered shards as the order of the ring: every later move in that group would force one in each other group |

**The price is more moves.** A ninth node in a group moves 45 of 160 segments, against 15 to 18. Four slow nodes among 48 move 112 replicas, against 20. With a threshold of 8%, noise alone moved 85 in that test, so
new cuts must gain 15%. Weighted arcs still pay: in the throwaway model they lowered the p99 with slowed nodes from 53 to 44 ms and with mixed processors from 55 to 38, though under steal only the parts, from 1.17 to 1.10.
[Cuts that stay near the present ones](placement-stability.md) came later.

## Failures

A stress test found these with real processes. `python/tests/search/test_search_failures.py` now has a test for each.

| Failure | Change | Rejected, by reasoning |
| --- | --- | --- |
| A rolling replacement stopped searches for 45 s, because a node was ready before it had shards | Readiness is the end of the first catch-up, and `--wait-replicated` covers shards | A cause in `status`: `node_down` and `node_not_ready` already name these states |
| When all nodes returned at new addresses, the first got every shard for 80 s | A new node succeeds any missing member whose membership has ended. A substitute needs the memory, until no more nodes are starting | No substitute without memory: takedowns must work on a cluster that is too small |
| After the loss of a zone, both groups rebuilt themselves beyond their memory, and upserts got a final error | Missing members stay while the others lack the memory. Zones are laid around the ring in turn, so two groups fit three zones | One group for each zone: it needs half as much memory again, and a merge of groups as tables grow |
| A controller that was cut off evicted healthy nodes | A node that renews its membership is never evicted, and the controller resigns | Reports through other nodes: a new message, which does not help a controller that reaches only the catalog |

**Wrong guess:** that a killed node's membership has ended after 12 rounds, or 6 s. In the first run with real processes, six replacements stopped waiting then and joined as additional members, beside six
missing ones. They now wait for 60 rounds, and a controller resigns after 24.

## The cost of outliers

On separate machines, a steeper cost above 1.2 times the median node's delay [took slow nodes out of the tail](time-breakdown.md#the-second-comparison). It also divides more requests,
and the simulation of shared hosts then exceeded its limit of 1.2 parts for each node. Seeds 1 to 3:

| Threshold; exponent; cost of a part | Parts for each node | p99, ms |
| --- | --- | --- |
| No cost for outliers; 1 | 1.17, 1.17, 1.20 | 140, 154, 131 |
| 1.2; 24; 1, as on the machines | 1.22, 1.24, 1.23 | 139, 153, 127 |
| 1.4; 24; 1 | 1.19, 1.21, 1.20 | 139, 154, 130 |
| 1.2; 12; 1.5 | 1.18, 1.19, 1.20 | 141, 150, 129 |
| **1.2; 24; 2** | 1.19, 1.20, 1.20 | 150, 154, 130 |
| 1.2; 24; 3 | 1.17, 1.17, 1.18 | 146, 152, 132 |

The simulation does not reproduce the machines' gain, so it cannot choose among these. We kept the measured threshold and exponent, and raised the cost of a part just enough. That cost has not run on machines.
