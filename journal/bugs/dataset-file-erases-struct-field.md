# A dataset's file without a struct field erased that field

**Found by:** An independent model that tested the fixes of the clients.

**Symptom:** A merge made a stored `rights.is_revoked` null, without an error.

**Cause:** pyarrow fills the field with nulls, and our check counted that cast as exact, which it is only for a new table.

**Fix:** `upsert` and `merge` refuse such a file, as they do one without a column.

**Tests:** `test_file_without_a_struct_field_erases_no_value`.

**Cost:** None.
