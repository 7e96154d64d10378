# A range index that is a column of another file is imported as nulls (open)

**Found by** an independent model that tested the last fixes.

**Symptom.** An import into a new table printed a warning, exited with 0, and stored nulls for the file with the range index.

**Cause,** by reading. `check_range_indexes` does not consider the other files' columns. No fix was tried.

**Test.** `test_range_index_that_is_a_column_of_another_file_is_refused`, an expected failure.
