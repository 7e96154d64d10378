# Placing segments on search nodes

Moves of single shards have since been replaced by [arcs of a ring](search-layout.md).

**Problem.** A query waits for the most loaded node of its group, and a node holds only 15 to 45 large segments, so
plain hashing is far too uneven. Each large segment that moves must be read and indexed again.

## First design: owners computed from the segments

Every node computed the owners by bounded-load rendezvous hashing of 1,024 shards, with a segment's shard a hash of
its ID. It needed no messages, and balanced well (one seed):

| Nodes | Segments | Largest load / mean | Moved when a node leaves | Moved when a segment is removed |
| --- | --- | --- | --- | --- |
| 50 | 191 full | 1.047 | 12 | 2 |
| 62 | 350 of mixed sizes | 1.087 | 23 | 11 |
| 64 | 8,000 full | 1.056 | 208 | 1 |

I rejected a stored assignment then, because "it needs an elected writer on the commit path". **That was wrong**: it
does not, if commits choose among shards that already have owners. At 50 million rows on 34 nodes the computed
placement failed in three ways:

| Seen | Cause |
| --- | --- |
| Three windows without a fault refused 3.5 to 12% of the searches | Concurrent compactions changed the owners between a preload and its commit, so both owners of a shard were loading it |
| 40 s of refusals after a coordinator returned from a partition; nodes grew from 6 to 18 GiB | It still held most nodes to be dead, and its searches made substitutes load their shards |
| 372 of 770 segments remained after 400 s | A merged segment hashed to another shard, which displaced others |

## Present design: commits choose shards, a controller assigns them

| Question | Options | Choice |
| --- | --- | --- |
| What is assigned? | Each segment; the shards of each table; the shards of all tables | All tables. One value of a few KB exists before any table does, so no commit waits for the controller |
| Where is a segment's shard? | A hash of its ID; an ID chosen to have the right hash; a field in the log | The log. An ID is chosen by the uploader, which cannot see concurrent loads. Segments of older formats keep the hash |
| Who balances new rows? | The controller, by moves; the commit, by its choice | The commit. It counts the running writes too, so a bulk load needs no move |
| How do merges stay in place? | Merge only within a shard; fill one shard at a time | Both. With 1,024 random shards, no two of 770 segments would ever meet |
| What is a node's speed? | Its passes' rate; its latency; a fixed task | A fixed task of 20 ms. A slow node's passes are larger and so more efficient, and balancing by latency feeds back on itself |

Taking the least loaded node of each group in turn pairs the same nodes again and again, which is the mirrored layout
that search-routing.md rejects. So rows that already share all their owners count a quarter more.

The controller balances each table and their sum, by moves that lower the sum of squared loads over speeds. Balancing
only the sum could put a busy table on one node and an idle one on another. `cargo test --workspace --lib placement`
asserts, with one seed: 312 commits on 34 nodes of two speeds need no move and stay within 1.12 of the mean; a 17th
node moves 15 to 18 of 160 segments, which is its share; and speeds that vary by 7% move nothing.

Three cases were found by reasoning through restarts, and not by a run:

- **The first node of a new group would keep the whole table**, and give it up one move at a time. A shard that its
  owner has not loaded serves nobody, so it changes its owner at once.
- **After a restart of the cluster, the first node back would take all shards.** A substitute is a move that never
  completes, and is dropped when an owner returns.
- **A controller that is cut off would find every node dead.** Rounds in which no node answers do not count.

**Mistake.** Limiting a fast node's weight to its memory lowered the total, and so raised its share again: 27 segments
where 25 fit. The limit is now iterated.

## The controller never settled

At 50 million rows it made 1 to 13 moves in every steady 10 s. We guessed that the hosts' steal was the cause, but most of the
64 nodes had under 2% of it. There were four causes:

| Cause | Evidence | Change |
| --- | --- | --- |
| The probe counted the node's own threads as slowness | The next table | Its time in the run queue counts as if it had run |
| Any two nodes that differed by 8% started a move. Among 17 nodes, noise of 3% is enough for that | Reasoning | A node must differ from the group's mean, by 10% and two standard errors of its own samples |
| Each weight was stored when it alone had changed by 10%, so a change of all nodes, such as the start of traffic, looked like an imbalance | Reading | A group's weights are stored together |
| The best move was the one with the best ratio, which is that of the smallest shard. So the shard that ingest was filling moved again and again | Reading; some nodes had 8 to 22 loads of 0.1 to 0.2 s each, though ingest causes those too | The best move lowers the sum of squares most |

Millions of pairs a second that the probe reported on 3 hyperthreads of a shared host, in a development build. Each cell has three
processes of 40 samples.

| Beside the probe | Pairs over wall time | With the run queue discounted |
| --- | --- | --- |
| Nothing | 407 to 439 | 408 to 439 |
| 3 busy processes | 183 to 216 | 367 to 429 |
| 5 busy processes | 186 to 319 | 375 to 612 |
| Stopped for 35% of every 10 ms | 267 to 303 | 268 to 304 |
| That and 3 busy processes | 182 to 309 | 292 to 397 |

The 612 was probably an idle sibling hyperthread, which no correction sees. The price of the change is that another process on the same
kernel no longer makes a node seem slow; shedding still relieves it.

We could not measure the noise of the real machines, so the margin comes from each node's own samples and not from a constant. A change of speed
also raises their variance, so a short slowdown moves nothing without another timer. In the test, 48 nodes have samples that are up to 30% off.
Nothing moves in 200 steady seconds, after four nodes slow down for 10 s, or after all do. When the four stay 20 to 50% slower, 20 replicas move in
two minutes and 3 in the next 200 s, and the slowest node goes to 1.15 and then 1.09 times the mean. With four equal nodes and 12 shards under
`cluster up`, the old controller gave them 8, 7, 4 and 5 shards and kept moving; the new one gave each 6 and moved none. These changes were not timed one by one.

Every stored assignment reaches most nodes. In a NumPy model, the weights of a group of 22 change by the 5% that stores them every 28 s if samples
deviate by 10%, and every 8 s with 20%. A step of 1.5 times each node's error made that 46 and 38 s, but left the test's slowest node at 1.19
instead of 1.15 after two minutes, so it was dropped.

**Not solved.** On 32 machines, the mean pass of nodes that were not slowed and had little steal took from 4.9 to 11.3 ms after two minutes. The same
nodes were slow throughout (correlation 0.87). With full passes on 64 nodes, the spread was much smaller, so the cause is probably memory bandwidth,
which nodes on one host share. No probe can see that before the traffic starts. Weights from real passes, such as rows times the root of the
queries over the time, would equalize the passes whatever the exponent. They were not built: they would act only after the first minute, which has
the worst windows, and they would interact with shedding.

### Balance after a load

The largest load over the mean for 312 segments, when 10% of the nodes are 15 to 50% slower and the others within 10%: the mean and the worst of ten seeds of a
NumPy model of the choice.

| Groups x nodes | Least loaded now | Least loaded with the new segment (chosen) | That, with the 8th power of each load |
| --- | --- | --- | --- |
| 2 x 17 | 1.052; 1.085 | 1.033; 1.045 | 1.034; 1.045 |
| 3 x 22 | 1.055; 1.102 | 1.048; 1.067 | 1.046; 1.063 |
| 4 x 16 | 1.043; 1.067 | 1.039; 1.041 | 1.039; 1.054 |
| 4 x 22 | 1.075; 1.099 | 1.054; 1.066 | 1.057; 1.066 |

**Wrong guess:** that 1,024 shards are too few to find the least loaded node of four groups at once. The size of a segment is the limit. A filled shard is
merged where it is, so compaction changes nothing; only the few shards that are still being filled can be merged across nodes. The load
test slows its nodes when the traffic starts, so there only shedding and later moves can react to them.

Automatic groups still have up to 64 nodes. Groups of 16 to 24 need fewer messages, but as a default they would cap a table's size, unless groups
could merge as memory fills.

## Nodes that return

A killed node was asked as soon as it answered a ping. For 20 s it then refused parts while it loaded, 0.3 to 0.6 for each search.

| Who keeps it out of routing | Verdict |
| --- | --- |
| The node, by failing its health check | Rejected. It does not know that it was paused or cut off, and clients would also avoid its coordinator role |
| The node, when the controller's reports stop | Rejected. The loss of the controller would take out every node |
| The controller, in the assignment | Chosen. The node is marked while it is away, so no search races with its return. The next request for a report tells it to catch up |

Catching up prepares one version and waits only for first optimizations, so neither steady commits nor refits prolong it. A substitute is still dropped as soon as an
owner returns: after a restart of the cluster, searches would otherwise make the first node load the whole table.

The sixth [audit](promise-audit.md#sixth-audit) left these. The figures are from four nodes under `cluster up`, with one trial each.

| Finding | Cause | Change |
| --- | --- | --- |
| An emptied node's shards had one replica for 60 to 120 s | Its old ID was awaited | The new node at that address takes over its shards. It had all 6 after 8 s, against 3 |
| Reads stalled while a shard's owners were cut off from the catalog | The substitute was ready, but a part waited for its snapshot on a node that answered pings | A node whose membership has ended is dead. The longest read took 4.1 s of a 12 s fault, against 11.7. Less would need snapshots from the coordinator |
| A compaction could wait an hour for a load | Only pings limited the wait | 10 minutes for the first replica, and 60 s for the others |
| `status` was healthy while an emptied node blocked erasures | A replaced node is not listed as down | The cause `erasure_blocked` |
| A cut-off coordinator with the search role waited 30 s | Its own role could be the substitute | It waits 5 s. It cannot tell its own partition from the death of all others |
| A round could give an empty shard to another node while a commit published it | Unpublished segments were in no report | An owner reports them, and keeps the shard. What remains is a load that starts and commits within one round, and so is short |

**Mistake.** The last fix first did nothing: a segment's shard is not serialized with its reference, so every preloaded segment was in shard 0.
