# Filters and loads took a search node past its memory limit

**Found by** an independent model that tested searches.

**How it showed.** 32 searches, each with a range on another column, left a node with `--search-memory=400MiB` at 890 MiB. An update of
long, compressible text took one with 256MiB to 1,024 MiB.

**Cause.** The budget allowed 16 bytes a row for filters, but nothing evicted what exceeded that. Loads were limited by their compressed size.

**Fix.** Above the budget, a node drops the least recently used codes and the general evaluator's columns, down to those 16 bytes. A filter
whose new codes may not fit uses the general evaluator. Loads count their decoded size. The first case now ends at 589 MiB.

**Test.** `test_filters_on_many_columns_stay_within_the_budget`.

**Cost.** A filter on an evicted column waits for its encoding again.
