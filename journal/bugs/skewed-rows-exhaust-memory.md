# A search for the largest rows exhausted a node

**Found by** an independent model's review. 300 queries, of which 200 matched 20 rows with captions of 1 MiB, took a node past
4 GiB.

**Cause.** A block's row count came from the mean row of the segment or of the previous block. A result can repeat the largest
rows any number of times. The columns that are attached to hits had the same flaw.

**Fix.** A take names a limit on its mean row. A search node measures the rows from offsets, including those of patches and
local files, and copies them in steps of 2 MiB. At the limit it answers with their size instead. The cursor then asks for as many
as fit in 2 MiB, or for one row whose size it has reserved. Storing each segment's largest row would change the format, miss
patches, and shrink every block of a table that has one large value.

**Test.** `test_search_that_repeats_the_largest_rows_takes_little_memory`.

**Cost.** The take message changes. A block of unexpectedly large rows needs further round trips.
