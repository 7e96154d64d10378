# A search node queues and reserves by token

**Problem.** A search node knew neither a part's token nor its size. Independent models found six faults from that, in
[memory](bugs/concurrent-parts-exceed-search-memory.md) and in [its three queues](bugs/flood-refuses-other-tokens.md). Each new kind of request
(groups, orders, long filters) had brought a limit for one part, and none for all parts together.

## Design

A part carries the token of its read. Its *flow* is that token and its priority; writes have no token, and so their own two flows.
`serve_part` is the only way to a part's segments. It requires a `PartOperation`, which has no default for the demand, and yields a
`PartPermit`, without which a part cannot scan, parse or evaluate. The alternatives were rejected by reasoning, and have no measurements.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is a part admitted? | After its segments are loaded. Row counts and the longest ID are known then | At its arrival: a part that waits for a hanging store would hold memory |
| How much does it reserve then? | What its message determines. Parses, masks, rescans and sort keys are added when they are known | The worst case: 128 MiB for a count of 300 agencies, and masks for each search that codes answer |
| How do parts that wait while they hold memory avoid a deadlock? | One *overflow slot* without a limit. Its part never waits, and flows get it in turn | Letting the oldest part exceed the pool. A part larger than the pool then waits for every older one, and either starves or blocks all behind it |
| How much may a flow hold? | Three times what it leaves free: 3/4 alone, 3/7 each for two | A fixed share, which the two priorities of one token would fill |
| What does a small search pay? | One atomic addition and one subtraction, up to 1 MiB, from an allowance of a quarter of the pool | The ledger's lock for each search |
| Who is refused past the scan's budget? | The flows with at least half the cost of the largest. Small searches are recorded only above a quarter of the budget | A counter for each token in a hashed array: a collision refuses an innocent token |
| The order of evaluations | The flow with the least weighted time, and in it the evaluation with the least run time | Run time alone, which loses to a flood of short evaluations. Turns by slice, in which 100 lookups of postings wait for 100 slices of 5 ms |
| The priority of a grouped search | Batch, once its scans together are deeper than 16,384 rows | A test of each scan, which still admits 16 at once |

The pool has 48 MiB plus a sixteenth of `--search-memory`. A queue checks a part only once, so its own evaluations and rescans never refuse it.

Counts and orders now run in the evaluations' queue. A collector that needs more memory drops the chunk that it has just read, waits, and reads it again,
because an evaluation may not wait. That happens once for each quarter by which it grows.

## A deadlock found by reading

The first version of a count merged its segments' results in the consumer of a stream. While that waited for memory, the other segments were not polled, and
one could hold the lock of a column that the part in the overflow slot needed. Each segment now merges its own result.

Likewise, the parts of a message were not polled while a reply to it waited for a paused coordinator, so one of them could keep the slot. They now run meanwhile.

## Measurements

Debug builds, alternating, on a machine at a load of about 70, so the noise is about 20%. The table has 200,000 rows of 128 dimensions, and the node 4 scan threads.
The new build was incremental and the old one was not. No release build was timed.

| | Before | After |
| --- | --- | --- |
| CPU time of a filtered top 50 on the node's async threads, µs | 163, 143, 146, 127, 157, 173 | 166, 152, 154, 140, 158, 168 |
| The same on all its threads | 787, 699, 672, 574, 754, 772 | 832, 751, 716, 624, 711, 821 |
| 40 concurrent batches of 300 × top 1,000 with `--search-memory 4GiB`, s | 2.67, 1.20, 1.99 | 2.66, 1.49, 1.56 |
| The same with 512MiB, where two run at a time | 1.91, 2.50, 1.89 | 3.00, 2.57, 2.87 |

For 45 s, 37 threads of one token sent eight kinds of request to a node of 80 MiB, a quarter of the searches and scans with short timeouts, beside three threads of two other tokens. All answers passed their checks, no
request of the other tokens was refused, and no reservation was left. The flood's own requests waited up to 41 s, and 19 were refused.

## What remains outside the reservations

- One part can exceed the pool by itself: it reserves about 130 MiB for a top 1,000,000 or for a filter of 1 MiB, which raised the resident size by 228 MiB, and more with groups or long IDs.
- A reply between its encoding and its transmission, and the results of a part whose segments do not fit in memory together.
- A take without a size limit, which only writes and `vector_ids` send, counts its segments' mean row.
- What one thread needs for one step, such as a chunk of 2 MiB.
- What the allocator keeps for each thread. That node of 80 MiB had 32 async threads and a bound of 350 MiB. Its peak was 766 MiB in the mixed run. With one kind after the other, its anonymous memory rose from 245 to 529 MiB,
  and from 147 to 358 MiB with `MIMALLOC_PURGE_DELAY=0`, although no kind added more than 90 MiB then.
