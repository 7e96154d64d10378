# The scan between memory and arithmetic

## Problem

On real Zen 4 machines a node's part took 30 ms, five times the time of reading its codes, and 131 ms in the first 10 s after a load. Earlier tuning had used
only Zen 5 and Xeon guests. **One prefetch hint gained 1.5. Everything else here gained 1.03 to 1.06 with AVX2 and at most 1.04 with AVX-512, and unfitted segments still cost 1.2 to 1.3 times as much.**

## Method

`scan_benchmark --staggered` with `:node` traffic in six languages, on one thread. Variants took turns segment by segment on one core.

| Machine | Rows; in a segment | Equal variants agreed within |
| --- | --- | --- |
| Zen 4 at a load average of 50 to 180 on 32 vCPUs | 3.1M; 83,000 | 1 to 5%. A workload's own time varied by a factor of 2 |
| An otherwise idle Zen 3, with 4 to 8 such comparisons at once | 2.5M; 125,000 | 1% |

**Wrong guess:** that the trims and early prefetches below gained 5 to 6% on Zen 4. Two runs showed that, and the next two 0 to 2%.
Reversing the order in each round also lets the outer builds run twice in a row, which seemed to favour them by 3 to 6%.

## Prefetches into L2 only

With prefetches into L1, a Zen 4 core that reads a varying prefix of each tile moved half the bytes. The hint `T1` took a loaded node's cycle to 0.68 of its time.
[On a Xeon](scan-kernel-limits.md#tried-without-gain) and [on Zen 5](scan-seeds.md#tried-without-gain) the same change had gained nothing.

## Roofline

Nanoseconds a tile on Zen 4 with AVX-512, for 12 queries. Six of them need a tile, for 42 axes on average, and it is loaded up to 58 of its 88 lines.

| Part | ns | How it was found |
| --- | --- | --- |
| The whole cycle | 575 | Timed |
| The tile loop | About 320 | Its share of the profile |
| Only loading its lines, with prefetches | 292 | Timed by itself |
| Only its arithmetic and bookkeeping, from L2 | 232 | Timed by itself, with the kernel for single queries below |
| Only its multiplications, in groups of four | 105 | 359 instructions of 0.29 ns |
| Centroids, stages, filters, masks, refining, encoding and allocation | About 255 | The remainder. The largest, centroids and stages, is 9 to 11% of the cycle |

So a small scan's tile loop is within 1.1 of its loads, and faster arithmetic only moves the stall. Loading during all other phases would gain at most 1.2.
With 48 queries the kernel runs at about 60% of its peak, but is only 35 to 40% of the time. On Zen 3 with 20 queries it is 33%, and unpacking 9%.
A kernel that cost nothing would therefore gain about 1.8. **Three times the capacity of 0.2.0 needs 1.5 more, which no change that we found approaches.**

## What each change gains by itself

Time over that without it, on Zen 3.

| Change | 12 queries | 40 queries |
| --- | --- | --- |
| 12 lines of each tile are prefetched while stages are chosen | 0.97 | 0.99 |
| Survivors may cost 2.5% of the stages instead of 5%: fitted; unfitted | 0.99 to 1.00; 0.98 | 0.97 to 0.99; 0.98 |
| Survivors' rows are prefetched 4 at a time instead of 16 | 0.99 to 1.00 | 0.97 to 0.99 |
| Words are tested once for a strip, and members are listed without copies | Within the noise | 0.98 to 0.99 |
| All four: fitted; unfitted | 0.97; 0.965 | 0.97; 0.95 |

All four give 0.95 to 0.96 for one query and 0.94 to 0.96 for 150. With AVX-512 on the busy Zen 4, call by call and with equal hits, they give 0.96 and 1.00 for 12 and 40 queries,
0.99 and 1.03 for a small and a large batch on SIFT, 0.99 to 1.00 on MiniLM, and 1.00 at 768 dimensions.

## Tried without gain

| Option | Time |
| --- | --- |
| AVX-512: each query by itself at its own stage, with or without lists by stage for 4 to 8 tiles | 1.03 to 1.07 for 8 queries, and 1.05 to 1.13 for 20. **Wrong guess:** 0.76, because groups of four multiply 1.4 times the axes that 12 queries need |
| AVX-512: groups of two where stages differ | 0.99 to 1.00 |
| Seven or five stages, among them 80 and 104 axes for unfitted segments | 0.99 to 1.01 |
| Prefetching the next block's masks later, or its summaries and centroids at all; the next tile from L2 into L1; blocks of 64 tiles | 0.98 to 1.01 |
| Half or three times the seed; gathering at 0.5 to 3 times its estimated cost; five constants of the stage prediction | 0.98 to 1.04 |
| Prefetching every second or fourth line | 1.6 to 2.0, in a microbenchmark of the loads |

**Not built:** one array for the first 64 axes of all tiles and one for the rest. It loaded in 0.85 to 0.93 of the time in that microbenchmark, which is at most 7% of a cycle, and changes the stored format.

## Segments that no query has fitted

| | Fitted | Unfitted |
| --- | --- | --- |
| Axes that a query needs of a tile | 42 to 45 | 76 to 79 |
| Lines of a tile, for 12 and 25 queries | 57; 70 | 78; 84 |
| Time on Zen 4 with AVX-512; with AVX2 | 1 | 1.28; 1.22 |

Three quarters of a text query's squared norm is its language's offset. Until the basis has that direction, Cauchy-Schwarz must cover it in the omitted axes, and no index can know it before the first queries.
We suspected the first queries of batches too, but top 170 of an image query adds about 1.6 ms to a cycle, and an editor's query about 2.1 (one noisy run).
The first seconds are slow because these costs add up on a node that has little headroom.

Only reasoned about:

| Option | Verdict |
| --- | --- |
| Adding each row's products with eight query directions, from its row codes, instead of a refit | About 0.015 instead of 2.3 µs a row, so a node would be fitted after a second instead of 25. But it needs 256 queries too, and a p99 over 10 s is decided by the worst 0.1 s. It also needs a new bound, and one language still gains from the refit's order. The most promising next step |
| A faster refit | Projection is a fifth of it, encoding a quarter, and row codes with their order another quarter. We estimate 0.75 |
| 2-bit codes for twice the axes | The same slack from a third fewer bytes of those axes, for a third more multiplications |

## Against 0.2.0 and the peers

[The benchmarks](../docs/benchmarks.md#search) have the figures. Capacity with AVX2 is 2.1, 2.0 and 2.0 times that of 0.2.0, while batches move 1.7 times the bytes. That includes compaction, which now leaves half as many
segments. A saturated node answers after 0.5 to 0.6 s instead of 0.2, and the window after it is worse too.
Qdrant's index was not built within the 200 s that the run allowed it.
