# A dataset with an explicit schema erased a struct field

**Found by** an independent model that tested the fixes of the import and the clients.

**Symptom.** A merge of `ds.dataset(directory, schema=schema)` set `exif.lens` to null if the first file lacked it.

**Cause.** A column whose type differs from the first file's counted as the caller's cast, and was not checked at all.

**Fix.** `upsert` and `merge` check such a column for omitted struct fields.

**Test.** `test_explicit_dataset_schema_erases_no_struct_field`.

**Cost.** `schema` cannot fill a struct field with nulls, just as it cannot fill a column.
