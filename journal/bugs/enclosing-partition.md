# A directory above a feed overwrote a column

**Found.** An independent model that tested export, import and upgrades merged `feed.csv` from within
`feeds/year=2027/month=01/`. Every photo's `year` became 2027.

**Cause.** Directories that enclose an argument count as partitions, so that `year=2024/*.parquet` has its column.

**Fix.** Ignoring them would silently empty that column, so the ambiguous cases are refused. `merge` takes a partition
only from below an argument. `import` takes one from the working directory only if it replaces no row, and prints a
column that an enclosing directory sets.

**Tests.** `test_directory_that_encloses_a_feed_does_not_replace_values`.

**Cost.** `merge photos rights=revoked/*.csv` needs the parent directory as its argument.
