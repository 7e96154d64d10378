# A dataset's later files lost columns and precision

**Found by:** An independent model that tested the clients.

**Symptom:** `create_table`, and a merge of one partition, dropped a column that the first file lacked. After a first
file with dates or `float32`, an embargo until 18:00 was stored as 00:00, and 1234567.89 as 1234567.875.

**Cause:** pyarrow reads every file with the first file's schema. The check compared only names, with the first file
that was scanned, and not in a create.

**Fix:** `python/pinrank/_datasets.py` compares each file with the dataset's schema in every write. Another type is
accepted if pyarrow's cast keeps each value or fails, if the column is all null, or if the file is text, which is parsed
and not cast. Where the schema differs from the first file too, the caller has chosen it.

**Tests:** `python/tests/package/test_dataset_files.py`.

**Cost:** A scanner or a filter of a partitioned dataset may skip the first file, so there even an explicit schema may
not drop or narrow a column.
