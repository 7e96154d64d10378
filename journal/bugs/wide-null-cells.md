# A small CSV file took gigabytes to import

**Found.** An independent model that tested the operator tools imported 2 MB of CSV with an empty column of 4,096
floats, and stopped the import at 1 GiB.

**Cause.** A batch was limited by the length of its text, but a null takes its column's whole width.

**Fix.** A row counts at least as much as a row of nulls.

**Tests.** `test_empty_cells_of_a_wide_column_are_decoded_in_small_batches`.
