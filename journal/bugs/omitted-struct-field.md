# Dictionaries and JSON files without a struct field erased it

**Found by** an independent model that tested the fixes of the clients.

**Symptom.** A merge in which only one row's `rights` had `is_revoked` set it to null in the others.

**Cause.** Only top-level keys were compared, and [the check of a dataset's files](dataset-file-erases-struct-field.md) skipped text formats.

**Fix.** `upsert` and `merge` compare the keys of dictionaries at every depth [outside lists](sparse-list-items-refused.md), in rows, columns and pandas frames, and the
struct fields of JSON files.

**Test.** `test_omitted_struct_field_erases_no_value`.

**Cost.** Dictionaries with different keys need an explicit `None`, except in `create_table`. `upsert` keeps the
refusal because it refuses rows with different columns too, and docs/reference/data-model.md lists a missing struct field as refused.
