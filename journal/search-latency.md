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
rejected untried: the first search after every commit would wait for a wasted pass. A ranking that the pin outdates
is [advanced](advanced-rankings.md) to the pinned version.

## The rest of a batch's overhead

This section and the next were measured later, on a slower guest (AMD family 25) with 4M rows and one node.
Each cell has the client's mean time, and in parentheses its part outside scan passes, in ms. The 0.1%
filter makes the scan short.

351cda4 sent hits as fixed-width payloads, merged them straight into columns, read plan blocks ahead,
granted the lease during the ranking, kept freed buffers for 10 s, and used two slices instead of four.
These were timed only together. 22fff5e then bound the scan threads and kept buffers for 60 s. Two
alternating runs on random rows:

| | 500 x top 1,000 | The same, 0.1% filter | 20 x top 100,000 | Node's page faults for the first |
| --- | --- | --- | --- | --- |
| 95d7951 | 1,208 (35), 427 (18) | 87 (32), 76 (31) | 571 (130), 521 (127) | 9,359, 6,318 |
| 351cda4 | 373 (17), 368 (16) | 50 (18), 56 (23) | 300 (66), 294 (75) | 247, 2 |
| 22fff5e | 384 (15), 383 (16) | 61 (23), 55 (22) | 312 (112), 297 (55) | 574, 1,688 |

So most of the gain is inside the passes, which are fewer and fault less. 22fff5e shows none on this
guest, where requests ran back to back. Three more choices were each switched off alone, in one run on SIFT:

| | 500 x top 1,000 | The same, 0.1% filter | 20 x top 100,000 | 1 x top 50 |
| --- | --- | --- | --- | --- |
| All three | 192 (10) | 46 (18) | 179 (16) | 5.05 (1.34) |
| Without direct calls to the node's own search role | 217 (28) | 87 (32) | 220 (33) | 5.42 (1.88) |
| Without copying a lone hit list past the heap | 172 (11) | 73 (29) | 305 (70) | 4.45 (1.17) |
| Without a last slice of at most 131,072 rows | 238 (61) | 54 (31) | 181 (46) | 5.01 (1.32) |

The scans themselves varied by more than the differences, so only the parentheses are comparable. At
K = 100,000, the extra pass cost what the short last slice saved.

## What remains of a single query

About 1.3 ms are outside the pass: 0.9 in the client and its socket, 0.3 between the coordinator and the scan
threads, and 0.15 in the coordinator. In a profile, only the kernel's thread wake-ups exceed 2%. Tried without gain:

- Two runtime threads instead of eight: 1.45 and 1.35 ms, against 1.08 and 1.72.
- Scan threads at niceness 5, so that replies overtake scans. At 1,000 searches/s the mean pin fell by 13 to 31%,
  but p99 was 71 to 147 ms against 33 to 126 (six alternating runs on one and four nodes).

## Link-time optimization and prefetch distance

Measured on an idle guest of family 26, with SIFT on one node. The variants' clusters stayed loaded and took
turns 30 times. Median (quartiles) in ms:

| Variant | 500 x top 1,000 | 1 x top 50 |
| --- | --- | --- |
| Default profile | 134 (126 to 145) | 5.25 (4.93 to 5.60) |
| Thin LTO and one codegen unit | 130 (124 to 136) | 5.11 (4.88 to 5.29) |
| Second series: prefetching 2 tiles ahead, the default | 131 (124 to 140) | 4.67 (4.53 to 4.80) |
| 4; 8; 16 tiles | 128; 126; 131 | 4.59; 4.70; 4.83 |

Neither was kept. LTO leaves the node's user time at 0.84 s a batch, and the build took 8 minutes instead of 4.
**Wrong guess:** three alternating runs of the whole `peers` suite had first favored LTO by 5 to 26% in all six
medians. That was the host's drift, or an effect of alternating with FAISS.

A single query spends 47% of its time in the half-prefix kernel, three quarters of that waiting for loads. We
guessed that two tiles of 1.5 KiB are too short a distance. They are not, which leaves memory bandwidth as the limit.

## Uncached filters

At 2,000 searches/s with 45 distinct filters, the runtime's threads took 30% of the CPU, and their top
symbols were page faults and casts: each string comparison first copied its column's offsets to 64
bits. Strings are now compared in place. A filter that is still slow is refused after 10 ms and repeated
in its own message, because a message is answered as a whole. Neither change was timed by itself.

Such a refusal, or a hedge, also cancelled the evaluation and discarded its mask. An evaluation now
outlives its query by 2 s. **This shows no gain** on one machine: four cold nodes at 700 searches/s made
1,425 and 1,445 evaluations, against 1,450 and 1,407 before. The first second's p99 was 410 and 418 ms, against
273 and 320, and both recovered within 3 s. A cold cluster on starved cores had once answered almost nothing
for 30 s, which neither build reproduced, even on one core. The change stays so that repeated cancellation
cannot prevent progress.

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

## Against the baseline

The `baseline` tag has no Python client, so each commit ran its own `pinrank-bench run` against one node on
the same 8 cores: 4M random rows, IDs only, three alternating runs, no wrong answer. The new commit is 70a70f0.

| | Guest | Baseline | New |
| --- | --- | --- | --- |
| 500 x top 1,000, p50 in ms | A | 605, 537, 527 | 379, 391, 407 |
| | B | 537, 537, 554 | 570, 491, 565 |
| 20 unfiltered searches/s, p50 in ms | A | 15.7, 16.2, 14.6 | 7.8, 7.8, 7.7 |
| | B | 11.8, 10.4, 12.1 | 7.4, 8.6, 9.0 |
| 1,000 filtered searches/s, p99 in ms | A | 94, 128, 91 | 58, 48, 71 |
| | B | 260, 64, 231 | 1.3% failed, 158, 163 |
| Answered of 2,000/s, with writes | A | 1,213, 971, 1,051 | 1,554, 1,515, 1,462 |
| | B | 955, 1,130, 879 | 1,212, 1,239, 1,169 |
| Answered of 6,000/s | A | 1,188, 958, 1,032 | 1,638, 1,593, 1,613 |
| Answered of 9,000/s | B | 779, 1,053, 909 | 1,235, 1,264, 1,070 |

A is the busy guest of the sections above, and B a fresh one with the same CPU family. **On B, the batch shows
no gain**, and the cause was not found. Both share their hosts: A later ran the new build's batch in 204 ms,
and FAISS twice as fast too. Ratios moved with it, from 6.6 times FAISS to 4.5 and 5.2.
