# Routing that degrades gently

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

## When to hedge

The old detectors asked whether a request was old, or a ping late. Both are true of every node when the coordinator or
the whole cluster is slow. Now a node is late when it has answered *nothing* for longer than its usual latency, so a node
with a long queue, which replies after every pass, is shed and not hedged. A hedge needs a replica that is not late, and
credit. Only a failed connection or a second of silence bypasses the budget.

| Late after a silence of | Work done / asked for, without a fault | p99 with stalls, ms |
| --- | --- | --- |
| The usual gap between replies plus four deviations | 1.015 | 88 |
| The usual latency plus four deviations (chosen) | 0.999 | 89 |

The gap looked sharper, but it is bimodal: a coordinator has no part in some passes.

## Parts answered independently

A message was answered as a whole, so an uncached filter delayed its neighbours by 10 ms and was then repeated in a message
of its own to every node. Under load every filter took that long. A handler may now reply several times. One call for
each part would have been simpler, but replies from several threads do not reliably share a packet.

## Admission

One congested reply used to lower the limit below the running searches at once: pausing a node caused 671 refusals on 46
machines. The limit now falls only if every search for 200 ms has met a backlog, as in CoDel. The first slice of a batch
was interactive, which put 480 expensive queries ahead of editors when 60 batches started. It now waits in the batch queue,
ahead of longer slices.

## A fault that only the larger simulation found

With 32 nodes the burst scenario never ended. A message is cancelled when all its parts are, and polling more than 128 closed
senders exhausted tokio's cooperative budget, so the task yielded and started over. A real coordinator would have spun until
the reply.
