# A range index that is a column of another file was imported as nulls

**Found by** an independent model that tested the last fixes.

**Symptom.** An import into a new table printed a warning, exited with 0, and stored nulls for the file with the range index.

**Cause.** `check_range_indexes` considered only declared columns.

**Fix.** It also refuses the name of any other file's column or partition.

**Test.** `test_range_index_that_is_a_column_of_another_file_is_refused`.
