# Filters and loads took a search node past its memory limit

**Found by** an independent model that tested searches.

**How it showed.** 32 searches, each with a range on another column, left a node with `--search-memory=400MiB` at 890 MiB. An update of
long, compressible text took one with 256MiB to 1,024 MiB.

**Cause.** The budget allowed 16 bytes a row for filters, but nothing evicted what exceeded that. Loads were limited by their compressed size.

**Fix.** Above the budget, a node drops the least recently used codes and the general evaluator's columns, down to those 16 bytes. A filter
whose new codes may not fit uses the general evaluator. Loads count their decoded size. The first case now ends at 589 MiB.

Peaks still exceeded the limit, because a load came on top of the free memory that the allocator keeps. A large load or optimization now
purges first, and below 2 GiB an optimization takes turns with background loads. Peak resident MiB of a debug build, one run each:

| Workload | Limit | Before those two changes | After |
| --- | --- | --- | --- |
| The update of long text | 570 | 723 | 519 |
| Loading and compacting 1.2M rows on 400MiB | 750 | 789 | 666 |
| The same with 32 `float64` columns | 750 | 845 | 893 |

The remaining peaks were [a separate bug](segment-load-memory.md).

**Tests.** `test_filters_on_many_columns_stay_within_the_budget`, `compressible_segments_are_loaded_one_at_a_time` and
`large_load_prepares_the_allocator_before_it_reads`.

**Cost.** A filter on an evicted column waits for its encoding again.
