# Concurrent uploads exhausted a node's memory

**Found by** an independent model that tested resource limits.

**Symptom.** About 30 open uploads of 200,000 rows took a node past 3.5 GiB.

**Cause.** Each upload buffered up to a whole segment, and nothing bounded their sum. A few buffered rows could also retain a large
message each.

**Fix.** Each slice of an upload reserves its decoded size from a budget of 768 MiB before it is converted, and returns it when it is
written. The last slice of a message reserves the message's size, and rows that retain 128 MiB are copied.

A plain semaphore would let idle uploads block all others, and waiting uploads block each other. So an upload that has made no progress
for 100 ms, while any upload waits, writes what it holds. That needs neither its client nor more memory from the budget. Flushing
early without waiting would not bound the partial chunks and running writes. A waiting upload holds a message, so their number is
limited, with `OVERLOADED`. The first 1 MiB of an upload needs no reservation.

The budget alone was not enough: 400 uploads that started together still passed 3,500 MiB, because each fills a flow-control window of
8 MiB before its write reads anything. So the Flight server reads the first 1 MiB of a call at once, and admits 96 larger ones. In one
run of that load on a debug build, 304 got `OVERLOADED`, and the node peaked at 2,877 MiB.

**Tests.** `only_large_uploads_beyond_the_limit_are_refused`,
`idle_upload_writes_its_rows_when_another_waits_for_memory`, `concurrent_uploads_that_each_exceed_the_budget_keep_every_row`,
`excess_uploads_are_refused_and_small_ones_do_not_wait`, `small_rows_do_not_retain_many_large_messages`.

**Cost.** With the budget exhausted, uploads wait and write smaller segments, which compaction merges. The IDs of an upload's rows are
outside the budget, and have [a quota of their own](upload-ids-and-dictionaries.md).
