# A scanner erased or dropped a column of a feed

**Found by:** An independent model that tested the clients.

**Symptom:** With a scanner that renames `status`, a file without that column turned `revoked` into null. With a scanner
that selects nothing, a column that only the second file has was dropped.

**Cause:** Only projected names that are also names of the dataset were required, and every scanner counted as a choice
of columns.

**Fix:** A scanner with a new name needs every column of the dataset in every file, because pyarrow does not expose the
inputs of its expressions. One with exactly the dataset's columns has chosen none, also if its filter skips the first
partition. A rename to the name of another column looks like a selection, so it is recognized by its effect: a column
that is all null although the file's is not.

**Tests:** `test_file_without_the_input_of_a_renamed_column_is_refused`, `test_scanner_does_not_drop_an_added_column`.

**Cost:** A scanner that renames a column, or lists exactly the first file's columns, is refused if the files differ in
an unused column. The dataset's `schema` avoids that.

An expression that has the name of an existing column, and itself turns a missing input into a value, as `isin` does,
cannot be told from a selection. It is written as computed.
