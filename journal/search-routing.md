# Routing that degrades gently

Scattered replicas and shedding have since been replaced: see [search-layout.md](search-layout.md).

**Problem.** On 162 machines and realistic traffic, 2,640 searches a second beside batches had a median of 736 ms,
and 20% were refused. 23% of one coordinator's parts were hedged against a budget of 5%, because a late ping
bypassed it, and search nodes queued 2.6 times the queries that they needed. On 46 machines, two or three slow
nodes paced their whole groups while the other eleven idled 15 to 25%. A search also named every segment.

Simulated figures come from `PINRANK_SIMULATION_NODES=32 cargo test --workspace --lib scatter::tests::simulation --
--nocapture`: the real coordinator code against 32 modelled nodes with 3M rows each, at 2,640 searches a second, one
seed. The alternatives were temporary edits. The model has no noise of its own, so its tails are too good.

## Shards

| Option | Verdict |
| --- | --- |
| One shard for each node of a group | Only reasoned about. Any join or leave renumbers them, and moves most of the table |
| A shard for each set of owners | Only reasoned about. A node would need the coordinator's view of the members to read a request |
| An assignment stored in the catalog | Only reasoned about. It needs an elected writer on the commit path |
| 1,024 shards by a hash of the segment ID (chosen) | A node needs only the snapshot. Shards are placed as segments were, with the same balance (search-placement.md) |

A coordinator's work for a search is now bounded by the shards, not constant. Each version still costs both sides one
pass over its segments.

Replies may overlap after a hedge. They used to be filtered by segment; but a repeated hit has the same score and ID,
so the merge already drops it.

## Mirrored against scattered replicas

Mirrored pairs make a hedge one message, and keep a search on one group. But at the target a node is about two thirds
busy with work for each query, so it cannot take over a partner. Simulated p50 / p99 in ms:

| A node's shards have their other replicas on | No fault | Five stalls a second | Three slow nodes | A paused node |
| --- | --- | --- | --- | --- |
| One node | 32 / 42 | 78 / 128 | 90 / 185 | 301 / 403, 8% refused |
| Four nodes | 32 / 42 | 42 / 105 | 37 / 78 | 38 / 57 |
| Any node (chosen) | 31 / 42 | 38 / 92 | 38 / 77 | 36 / 52 |

The last row is from two runs, three of its cells with shedding factors of 1.15 to 1.8 instead of 1.1 to 1.7. On 46 machines (14 search
nodes, 10.5M rows, 2,640 searches a second, close to capacity), one run each gave these answers a second, refusals and p50:

| | Steady | A paused node | A node at half speed |
| --- | --- | --- | --- |
| Mirrored | 2,615; 0; 86 ms | 1,666; 9,840; 395 ms | 2,404; 2,096; 217 ms |
| Scattered | 2,615; 0; 81 ms | 2,431; 2,182; 137 ms | 2,613; 0; 108 ms |

The mirrored variant restricts a shard's owner in each later group to the node at the same position as its first owner.

So a hedge is not one message, but one small part for each of several nodes. They travel in the next message batch,
which usually has a message for those nodes already. Any fixed pairing also needs stable node numbers, which
automatic groups lack.

Sending every query to one preferred replica of each shard was only reasoned about. It halves the rows that a pass
reads, but doubles the parts and leaves the other replica's filter masks cold.

## Shedding

Each shard has a fixed factor, and leaves a replica that is slower than another by that much. This is a proportional
controller without state. Simulated, with nodes at 50%, 71% and 85% speed:

| Factors | p50 / p99, ms |
| --- | --- |
| No shedding | 74 / 412 |
| 1.2 to 2.2 | 40 / 92 |
| 1.15 to 1.8 | 38 / 77 |
| 1.1 to 1.6 | 38 / 68 |

**Wrong guess:** that the backlog in replies would matter, as in C3. Weighting it by 0, 1 or 2 gave a p99 of 87, 92 and
91 ms. With shared passes a queue is only the next pass, which the measured latency already shows. Admission needs it.

### It oscillated

On those 46 machines, consecutive passes of one node scanned from 0.14 to 0.8 million rows for each query: it was shed
entirely, drained, and was flooded again. One run switched settings every 5 s, so that they shared the machines' noise.
Medians over 16 seconds each, in ms:

| Setting | p50 | p99 |
| --- | --- | --- |
| Factors of 1.1 to 1.7 | 105 | 283 |
| No shedding | 262 | 487 |
| Only nodes slower than the median shed, and no small shard moves | 116 | 224 |
| That, with factors of 1.25 to 2.2 | 137 | 296 |
| That, with a 50 ms kernel time slice for scan threads, so that messages preempt them; also at nice 5 | 135; 128 | 317; 246 |
| That, with half the time for batches; with message batches 40% closer | 116; 124 | 250; 254 |
| That, with a lateness margin of 40 ms instead of 10 | 109 | 213 |

Only the second row is clearly outside the noise. The cluster was at its capacity: a scan thread ran for about 55% of a pass.

A simulation of 14 uneven, noisy nodes near capacity, with a round trip of 6 ms, showed a similar tail. Mixing the present latency
with its mean over a second lowers the gain at the frequency of the swings, and keeps it for lasting slowness:

| Weight of the present latency | Noisy nodes, p50 / p99 | p99 of the 3 s after nodes become slow |
| --- | --- | --- |
| 1 | 97 / 174 | 96 |
| 1/2 | 78 / 143 | 104 |
| 1/3 (chosen) | not run | 113 |
| 1/4 | 72 / 122 | 124 |

The median rule gained nothing there, and was dropped. Small shards stay where they are.

### Only a slow node sheds

At 50 million rows a search had 35 to 38 parts where a group has 17 nodes. Links differ by more than the factor of 1.1, and
shedding does not make a link faster, so nothing ever pulled a shard back. With [assigned shards](search-placement.md) I
tried to delete shedding. Simulated with 16 nodes, p50 / p99 in ms and work done over work asked for:

| Rule | Three nodes become slow | Noisy nodes near capacity |
| --- | --- | --- |
| No shedding; avoid and hedge a node whose oldest message is older than twice the mean | 58 / 120; 1.06 | 110 / 197; 1.05 |
| The same, but avoid at 1.3 times the mean and hedge at 3 times | 45 / 111; 1.01 | 84 / 159; 1.00 |
| Shed by the reported backlog alone; hedge on silence | 42 / 126; 1.03 | 93 / 185; 1.01 |
| Shed by latency and backlog | 36 / 74; 1.00 | 69 / 121; 1.00 |
| Shed by the node's own service time and backlog (chosen) | 36 / 69; 1.00 | 67 / 113; 1.00 |

**Wrong guess:** that a limit on the oldest message would shed just the excess. It switches all of a node's shards at once, a whole pass
too late. The controller's moves take half a minute, so something must act within the second, and proportional shedding stays.
Its signal no longer includes the link. Choosing the group by pending parts instead of shards also hurt (51 against 42 ms at p50): each
shed shard then counted as a whole part against the healthy group.

## When to hedge

The old detectors asked whether a request was old, or a ping late. Both are true of every node when the coordinator or
the whole cluster is slow. Now a node is late when it has answered *nothing* for longer than its usual latency, so a node
with a long queue, which replies after every pass, is shed and not hedged. A hedge needs a replica that is not late, and
credit. Only a failed connection or a second of silence bypasses the budget.

| Late after a silence of | Work done / asked for, without a fault | p99 with stalls, ms |
| --- | --- | --- |
| The usual gap between replies plus four deviations | 1.015 | 88 |
| The usual latency plus four deviations (chosen) | 0.999 | 89 |

The gap looked sharper, but it is bimodal: a coordinator has no part in some passes. On real machines near capacity, hedges still
used their whole budget, so the silence must now also be twice the usual latency.

That latency is now the mean of all nodes. Simulated p99 in ms with five stalls a second on 16 nodes, whose limit is 100:

| Late after a silence of | Seed 1 | Seed 3 |
| --- | --- | --- |
| Twice the mean plus 10 ms | 103 | 107 |
| The same, with each sample capped at the limit instead of twice the limit | 101 | 107 |
| The mean plus the greater of itself and 10 ms (chosen) | 96 | 98 |
| The same, with that cap | 99 | 97 |

The wrong guess was that stalls inflate the mean. Without a fault, the chosen rule does 0.999 of the work asked for.

**Mistake.** A cancelled message first counted as a latency sample. Each hedge then tripled the wait for the next, and a node that
answered pings but no part held requests for 1, 3, 9 and 27 s.

## Parts answered independently

A message was answered as a whole, so an uncached filter delayed its neighbours by 10 ms and was then repeated in a message
of its own to every node. Under load every filter took that long. A handler may now reply several times. One call for
each part would have been simpler, but replies from several threads do not reliably share a packet.

## Admission

One congested reply used to lower the limit below the running searches at once: pausing a node caused 671 refusals on 46
machines. The limit now falls only if every search for 200 ms has met a backlog, as in CoDel. The first slice of a batch
was interactive, which put 480 expensive queries ahead of editors when 60 batches started. It now waits in the batch queue,
ahead of longer slices. Beside saturated editors the first row then took 2 s, so that slice now has 2 queries and its own pass.

A search that starts before its pin is ranked twice if a commit intervenes, which is 7% of the work. Once half the permits were taken, it
used to wait for the pin instead; during an etcd election those searches kept their permits, and 1,262 were refused. A wait of at most
60 ms replaced that, and was removed too. Now every search starts at once, and returns its permit if it ends before its pin.
search-overload.md has the present limit.

## Size

Lines before the tests, and numeric constants, at 8bec9d8 and 145816c:

| | Lines | Constants |
| --- | --- | --- |
| `scatter/` | 2,112 to 2,264 | 50 to 36 |
| Placement, protocol, service and scheduler of search nodes | 1,321 to 1,634 | 26 to 27 |
| The client's failover, and the RPC client with its policies | 898 to 1,211 | 13 to 18 |

**The path did not get shorter.** It has fewer detectors, but gained shedding, digests, streamed replies, column patches and the ID
lookup. Catalog calls, uploads and blob transfers keep hedgers of their own.

## A fault that only the larger simulation found

With 32 nodes the burst scenario never ended. A message is cancelled when all its parts are, and polling more than 128 closed
senders exhausted tokio's cooperative budget, so the task yielded and started over. A real coordinator would have spun until
the reply.
