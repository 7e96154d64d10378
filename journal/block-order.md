# Block order: what other engines do, and why we differ

## Problem

A batch result is 500,000 rows and 32.8 GB, held by hundreds of workers. It must arrive in rank
order, exactly once, in 256 MiB, while a worker pauses or dies. Fetching in parallel destroys the
order, and sorting afterwards needs the whole result in memory.

## Other engines

This table summarizes the project's January 2027 survey of their source code and issue threads.
None of them was run for it.

| Engine | How order is restored | What that would cost here |
| --- | --- | --- |
| Ray Data | Blocks leave as they finish, unless `preserve_order` queues them by task number | Order is an option, off by default. The queue has no limit of its own, and a replay must split its output as the first run did |
| lance-ray | The driver sorts the full rows of all workers | Workers x K blobs in memory, and no row before the last worker ends |
| Paimon on Ray | Merges IDs, looks up the columns, then sorts again | The second sort is a barrier over all blobs |
| Daft | Finished tasks wait, in their slots, for earlier ones | The limit counts tasks, not bytes, and one straggler stops dispatch |
| DataFusion | A merge of sorted inputs | Needs the next row of every input, and one error ends the stream |
| DuckDB | Numbered batches are released lowest first, with memory reserved for the lowest | Nearest to our need, but in one process, without retries |
| Spark | Top K of each partition, then one reducer | A stage barrier. Retries of order-dependent stages have lost and repeated rows |
| Trino | Numbered pages, which can be read again until acknowledged | Order holds for each producer; task retries turn off the distributed sort |
| Elasticsearch | Ranks IDs, fetches by shard, walks the ranking | Holds the whole response, and omits the hits of a failed fetch |
| Arrow Flight | `FlightInfo.ordered` | Clients may ignore it |

## Decision

A general engine cannot know a task's output before the task runs, so it orders tasks. We know more:
after ranking, every row has its final index and every blob its exact length and checksum. So we
order memory instead. Each blob gets its address in the output batch before it is requested, and a
batch is emitted when it and all earlier batches are verified.

- No unordered mode exists, and nothing is sorted or merged after ranking.
- The budget is in bytes, and covers running and finished fetches alike.
- Memory is granted in rank order, so the head always has its memory. We planned a separate reserve
  like DuckDB's and did not need one. It is needed only where sizes are unknown in advance.
- The unit of retry is the blob, not the task. A retry may group blobs differently or race with the
  first attempt, and each position is still filled once.
- A straggler is hedged, not buffered. A 2 s pause at 500 MB/s would need 1 GB.
- A resume needs only the snapshot and a row offset, because the ranking is deterministic.

The price is that the plan must come first, and that a blob without any reachable replica stops the
stream at its row. [fetch-scheduling.md](fetch-scheduling.md) and
[blob-transport.md](blob-transport.md) have the measurements.
