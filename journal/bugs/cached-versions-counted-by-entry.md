# Scattered takedowns doubled a search node's memory

**Found by** an independent model's test. 300 takedowns of 500 random IDs, on 24 million rows with a tenth deleted, took eight search nodes of 600 MiB from 500 to 1,390 MiB.

**Cause.** A commit copies the deletion bitmap of each segment that it touches, and a node cached 256 versions of each table whatever their size.

**Fix.** `snapshot/versions.rs` charges each superseded version what it does not share with the next cached one: bitmaps, patches, bars and the schema. All tables of a node share
a sixteenth of its role's memory, and the table with the most bytes loses a version first.

Plain LRU would let a few large commits evict the leased version of a running batch, which each of its parts would then load from a checkpoint. So versions that were loaded
when already superseded are a second class, and the class with more bytes loses. The table that inserts keeps one version of each class even above the budget.

A coordinator's shard maps had the same fault: one for each version that was searched within 10 s. They now share 64 MiB.

| Other option | Why not |
| --- | --- |
| Share unchanged Roaring containers | It changes a type on the search path, and bounds nothing |
| Keep the difference to the next version, and rebuild on demand | Misses would need no I/O, but each commit would subtract its bitmaps once more. It is the next step if reloads show in latency |
| One map for all tables | Every search would take one lock |

**Tests.** `test_versions_of_scattered_takedowns_count_against_the_search_memory`, `maps_of_many_versions_stay_within_the_cache` and `tables_share_the_budget_and_commits_evict_no_reloaded_version`.

The same takedowns now take those nodes to at most 559 MiB.

**Cost.** A commit compares two segment lists by pointer on each node, and once more for an eviction. Large superseded versions are reloaded sooner. Neither was timed.
