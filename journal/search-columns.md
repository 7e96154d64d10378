# The columns of a search result

**Problem.** An editor's search ranked in one wave of messages and took its narrow columns in a second.
On groups of 30 machines that second wave took 15 ms (full-scale.md).

## Columns with the ranking

For a result of up to 128 rows and 64 KiB, each node now returns the columns of its whole quota with
its hits. The coordinator decodes only the replies that contribute a row.

**Wrong guess.** This was first rejected untried, because 25 nodes would materialize 7 to 25 times the
rows of the result. That counted rows, but the second wave's cost is its messages and its slowest node.

One top-50 search with eight narrow columns; four nodes on 8 cores of a busy guest, 400,000 rows; medians
of two alternating runs:

| | IDs only, ms | Narrow columns, ms |
| --- | --- | --- |
| Second wave (8089254) | 4.5, 6.4 | 7.4, 4.8 |
| With the ranking (95d7951) | 4.2, 3.0 | 3.0, 3.4 |

The first column should not differ, so this is too noisy to give the size of the gain. In four later
runs on one node, columns added 0.2 to 0.5 ms. On separate machines it saved about 11 ms of the median
(search-stalls.md).

## Bulk takes

A batch's takes arrive from all nodes of a group at once, and interactive replies queued behind them on
the coordinator's link. They now share a budget of 1 MiB in flight. Loopback cannot show this effect, and
it was not timed by itself on separate machines.

## Prefetching strings: no gain

Gathering random rows misses the cache for each string. Touching both ends of every string before the
copy should have overlapped those misses. For 500 x top 1,000 with narrow columns over 2M rows, two
alternating runs took 425 and 417 ms with it, and 341 and 486 ms without. It was removed.

## Batches with captions: not improved

500 x top 1,000 over 4M rows on a busy guest, three runs each. With captions of 50 to 500 bytes (120 MB), narrow
columns take 2.0 to 2.3 times as long as IDs, and 0.8 to 1.1 s more CPU. With captions of 55 bytes and 8 scan threads,
they take 1.5 to 1.7 times as long. The target is 1.7.

A quarter of the runtime threads' time is `memmove`, and a fifth is `interleave`. The node gathers and encodes, and the
coordinator interleaves, concatenates and encodes again. At most four blocks and 1 MiB of takes are in flight, so
that work uses few cores. Both limits protect interactive replies on a real link, and were left alone.
