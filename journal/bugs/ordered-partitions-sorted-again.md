# The partitions of an ordered scan timed out on an idle cluster

**Found by** an independent model's test.

**Symptom.** Of 600 workers that read the partitions of an order of a million rows, about 190 failed after 60 s. The whole scan took 0.6 s.

**Cause.** Each partition sorted, sent and kept all rows up to its own end.

**Fix.** On a coordinator, one token's reads of the same order from an offset share a sort. The first sorts for itself. The next sorts up to the greatest end that any has asked for, which serves
all that wait. If that sort fails, because later rows exceed a limit, each sorts only its own rows. A read keeps only the addresses of its range.

| Option | Verdict |
| --- | --- |
| Boundary keys in the plan | It changes the stored form of a partition, and a plan would have to sort |
| A cache of sorted addresses | It needs a budget and an eviction. Without it, partitions that do not overlap in time still sort again, but none waits for more than two sorts |
| A cache on the search nodes | The coordinator would still receive and merge each prefix |

**Result.** All 600 were read, the slowest after 1.3 s, where the whole scan took 0.8 s (debug build, busy cores).

**Test.** `concurrent_ranges_of_an_order_share_their_sorts`.

**Cost.** A partition can wait for a larger sort than its own. A read from the first row, or within the first 16,384, is unchanged.
