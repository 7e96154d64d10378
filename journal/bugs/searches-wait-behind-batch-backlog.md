# Finished searches waited until the backlog of batch queries had drained

**Found by:** the analysis of runs on 75 machines. The editors' p99 was 143 ms in the first window on 192 cores and 496 on 128, with slow searches in bursts
that recurred with the slices of the paced batches.

**Symptom:** While a node had more batch queries waiting than a scan has room for, editors' searches took as long as that backlog lasted, instead of one cycle.
We had blamed cold segments and the batches' arithmetic for three releases. An open-loop test of the scanner alone, meant to tune the batches' share, showed a
p99 of 400 to 900 ms where the arithmetic allowed 50, and the more so the smaller that share was.

**Cause:** A thread first took a batch task whenever the batches had credit. A segment with leftover batch queries counted as one, although interactive queries
waited there too. Its scan was then interactive, which added credit and used none. So the threads cycled through the segments as batch tasks, and never reached
the interactive rescorings, stalled scans or samples. That also explains an [earlier experiment](../time-breakdown.md#the-second-comparison), in which a smaller
share for batches lengthened the editors' tail.

**Fix:** A segment is a batch task only if no interactive query waits for it. Every batch task that precedes interactive ones therefore uses credit. With 3
threads, 3.1M rows, 1,100 searches a second and a burst of 208 batch queries each second, the two rules took turns every 1.1 s in one process on a busy machine:
the editors' p90 fell from 291 to 24 ms and their p99 from 475 to 35, while the batch queries' p95 was 401 and 374 ms. At 660 a second the p99 was 36 and 28 ms.
Filling scans only to 16 or 12 queries gained nothing further at 1,100 a second, and delayed the batches, so 24 stays.

**Test:** `search_ends_after_one_cycle_while_batch_queries_wait_for_room` in pinrank-index. It first had segments of 100 rows, and passed without the fix too, presumably because the batches' rescorings use up so small a credit.
With 30,000 rows it fails without the fix, at 111 scans instead of 3, and passes with it.

**Cost:** A search of the queue for the first such segment, under its lock. At the lower load, the batch queries' p95 rose from 35 to 105 ms.
