# From the scanner to the client

**Problem.** Through the Python client, 500 x top 1,000 over 4M random rows took 229 ms, of which scan
passes took 168. A single query took 8.4 ms, of which the pass took 6.2 and the pin 0.7.

All figures are from a release build on 8 cores of a busy 32-core guest. Phases are means of the
`pinrank_*_seconds` metrics. Times vary by 30% between runs, so compare the differences within a run.

## Slices of a batch

All 500 queries were ranked before any row was sent. Encoding and merging took 26 ms after the last
pass, and streaming another 31, each on one thread. Now slices of 250, 125, 62 and 63 queries are
queued together, and a background pass ends at the end of a request.

| `--nodes 1`, mean of 7 requests | Client | Scan passes | Difference |
| --- | --- | --- | --- |
| One slice | 229 ms | 168 ms | 61 ms |
| Halving slices | 197 ms | 183 ms | 14 ms |

The passes take longer, since there are more of them and they share cores with the streaming. With
`--nodes 4`, where each slice was then still divided between two groups, the time fell only from 220
to 211 ms. Equal slices of 64 were only reasoned about: the same last slice, but twice the passes.

Those requests ran back to back. Alternating with FAISS, the same request takes 222 to 227 ms.
**Wrong guess:** that mimalloc returned memory in between. With `MIMALLOC_PURGE_DELAY=10000` it still
took 222 ms, and the cause is unknown.

## Starting before the pin

A lone search starts on the watched head while the linearizable read is in flight. On 164,000 rows, in
three alternating runs of 160 queries:

| | Coordinator's time outside ranking, ms | Client's mean, ms |
| --- | --- | --- |
| Pin first | 0.68, 0.93, 1.07 | 2.62, 3.53, 4.32 |
| Overlapped | 0.16, 0.26, 0.21 | 2.62, 3.59, 2.98 |

The coordinator's gain is clear, but the client's is within the noise. About 1.6 ms remain outside
the pass, spread over two RPCs and their thread wake-ups. Reusing the previous pin's snapshot was
rejected untried: the first search after every commit would wait for a wasted pass.

## Narrow columns with the ranking: not built

It could save at most the take phase, which was 1.0 of 6 to 8 ms on groups of 3 nodes, and 2.9 of 13 ms
on groups of 25. Each node would have to materialize its whole quota, which on 25 nodes is 7 to 25
times the rows of the result.

## Uncached filters

At 2,000 searches/s with 45 distinct filters, the runtime's threads took 30% of the CPU, and their top
symbols were page faults and casts: each string comparison first copied its column's offsets to 64
bits. Strings are now compared in place. A filter that is still slow is refused after 10 ms and repeated
in its own message, because a message is answered as a whole. Neither change was timed by itself.

## A paused node

A node is now avoided when a ping has taken 15 ms rather than 100, for one node at a time. With one
of six nodes paused for 2 s of a 5 s run at 660 searches/s, two alternating runs each, no search failed:

| | p50, ms | p99, ms | Maximum, ms |
| --- | --- | --- | --- |
| Before | 6.2, 6.5 | 17, 20 | 80, 67 |
| After | 7.8, 7.4 | 27, 17 | 63, 213 |

**This shows no gain.** At this rate, the hedge budget already covered the 100 ms. The change stays for
rates that exhaust the budget, where it is unmeasured. The higher median is probably the pacing of small
waves, which landed with it; on four busy nodes, that raised the parts in a message from 1.5 to 2.
