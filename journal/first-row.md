# A batch's first row

## Problem

When 60 jobs started together on separate machines, their first rows took 1.9 to 2.3 s at p95, against a limit of 1 s. In those seconds the nodes are cold, and
even an editor's search took 540 to 670 ms at p99. So each ranking on the path costs about half a second, and the path had up to three.

| Step of a job's machine | Before | Now |
| --- | --- | --- |
| Attach to the lease | Two calls in series | Both at once |
| `plan_search` | Ranks one query at interactive priority, only to learn min(K, matching rows) | No node without a filter. With one, a lookup in a few segments |
| The first slice | 2 queries, like every later slice of a result with large blobs | 1 query. Nodes scan the smallest batch requests first, so it passes all later slices |
| Its second round | Likely: the slack of a batch's quota starts at 8, and is learned only from such rounds | Rare: one query has the quota of a search, which starts at K |
| Queries that 120 streams rank before their first rows | 360, of which 120 compete with editors as equals | 120, within the batches' quarter of a node |

## Options

| Option | Assessment |
| --- | --- |
| Keep the plan's ranking for the first read | Only one of a job's partitions starts with that query, and its read may reach another coordinator |
| Partitions by queries, without row counts | Removes the call, but `Partition.start_row` and `row_count` are documented |
| Count the matches in all segments | Exact in one round, but a filter that matches half the rows returns a bitmap for each segment |
| **Count in a sample, and rank if it has fewer than K** | A filter that matches under about 0.4% of the rows, or only some segments, pays one lookup more than before |
| Rank the first slice at interactive priority | [Tried earlier](search-routing.md#admission): it put the batches ahead of the editors |

## The first blobs

On separate machines with 16-byte blobs, the p95 was then 1,122 ms, although the coordinators had answered all 120 first reads within 460 ms. Only 61 MB arrived in that second, and each worker used 1.8 s more
CPU in that window than in later ones. So the streams presumably waited for new connections: a first batch of 256 KiB had hundreds of rows, from every worker, and after 20 ms the rest of the window competed with it.

The first batch of a result with several blocks is now one row, and the window waits up to 100 ms for it. This has not been timed on separate machines.
