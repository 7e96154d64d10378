# Bulk takedowns outran the compaction of bars

**Found by** a benchmark. Three clients added 180 million bars in 111 s, and the backlog took 4 GB on the coordinator and 1.4 GB on the search node.

**Cause.** The changes that are not in bar files are part of each snapshot. Their compaction moves 150,000 to 300,000 IDs a second, and nothing slowed a writer.

**Fix.** A takedown or a lifting of over 1,024 IDs waits while the backlog exceeds 64 MiB. It gets `OVERLOADED` only if no step of the compaction commits for 2 minutes.
It waits before its admission, because the compaction needs the same permits. So calls that arrive together all pass together, and exceed the limit by their own size, which the pool bounds.

**Test.** `only_bulk_takedowns_wait_for_a_backlog_of_bars`.

**Cost.** Beyond 8 million integer IDs, bulk takedowns run at the compaction's rate. Smaller ones never wait, and make no additional check.
