# Placing segments on search nodes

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
| What is a node's speed? | Its passes' rate; its latency; a fixed task | A fixed task of 20 ms, every 4 s. A slow node's passes are larger and so more efficient, and balancing by latency feeds back on itself |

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
