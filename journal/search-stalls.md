# Stalled and loading search nodes

**Problem.** Editors' p99 was 149 ms on 543 machines even without batches, and 146 ms on 57 machines
during faults. Every figure below is one run on 39 machines: 24 search nodes of 4 cores in two groups,
4 coordinators, 20M rows without blobs, and 1,760 searches/s. Both builds logged every search, message
and scan pass.

## What the trace showed

At 86447c0, p50 was 43 ms and p99 102 ms. The median search ranked for 25 ms and then took columns for
11 ms; its pin took 13 ms, in parallel. A scan pass held four queries and took about 3.2 ms plus 0.25 ms
for each.

**Wrong guess** (full-scale.md): that the tail came from uneven placement and slow processors. It came
from machines that stop for 50 to 100 ms. All coordinators saw the same stalls, and several machines
often stalled together. A node was pinged only once a whole request was older than the mean plus four
deviations, and by then the stall was nearly over.

After a search node was killed, its segments' new owners refused about 3,400 parts while they loaded,
and the p99 of single seconds reached 235 ms. Coordinators used searches to find out whether a load had
ended, and each refusal cost its search a second round.

## Changes

| Change | Reason |
| --- | --- |
| Each message pings its node once it is later than that node's own mean plus two deviations | One node's latency varies far less than the slowest of a group's |
| A late ping wakes every waiting request | They used to notice on their own timers |
| A coordinator learns of a load's end from a preload call, and starts one when placement changes | No search is used as a probe |
| A preload evaluates the 128 most frequent filters | The first queries on a new segment each evaluated theirs |
| A former owner is preferred to another group | The wave has a message for it already |
| A search that only waits for its pin holds no admission permit | An etcd election had caused 4,310 refusals |

They were measured together, in 0d53811, and with the removal of the take wave (search-columns.md), which
accounts for about 11 ms of the median. The rows of this table separate them as far as the faults do.

| | Before | After |
| --- | --- | --- |
| No fault: p50 / p99, ms | 43 / 102 | 29 / 80 |
| Search node killed: refused parts | About 3,400 | 25 |
| Search node killed: p99 of the worst second, ms | 235 | 105 |
| Search node paused: p99 of the worst second, ms | | 58 |
| etcd leader paused: failed searches | | 0; they waited 1.2 s |

## What failed

| Attempt | p50 / p99, ms | Verdict |
| --- | --- | --- |
| Waves paced at 175 µs a node instead of 350 | 28.5 / 84 | No gain |
| Scan threads at nice 5, so that pings and the network come first | 28.5 / 124 | No gain |
| The new probing beside 24 batch jobs without blobs | 54 / 368 | 46,000 parts were hedged outside the budget |

In the last run, brief stalls also repeated whole batch slices, and hedges went to nodes that had
stalled too. Since 12a25f7, a bulk part moves only when its node is suspect, and no hedge goes to an
unresponsive node. Before that fix, cutting the batches' share of a foreground pass from 8 to 3 ms gave
42 / 115 ms, for 5% fewer batches.

## That fix lengthened gaps in streams

A bulk call first pinged its node after 200 ms, and suspicion took 100 ms more. So pausing a node with the
search role could stop a stream for 300 ms. The first ping now leaves after 25 ms. In alternating runs of
`pinrank-bench main-job --rows 60000 --queries 300` on a busy machine, the longest gap went from 38, 309,
886, 242 and 59 ms to 54, 45, 47, 62 and 51 ms.
