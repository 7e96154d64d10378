# A null list item above a non-nullable struct made its row unreadable

**Found by** an independent model that tested values and types.

**Symptom.** A null item of `list<struct<box: struct<x: int32 not null> not null>>`, or such a map value, was acknowledged. Every read of
it failed with `INTERNAL: Found unmasked nulls`, and so did compactions and erasures of its segment.

**Cause.** The Parquet reader gives a non-nullable struct no validity bitmap, while its leaf has the nulls of the enclosing item.
It skips Arrow's validation, which the next kernel then applies.

**Fix.** `restore_struct_nulls` makes such a struct null where its non-nullable fields are, in each batch that is read from a segment or from
an imported Parquet file. The files were right, so stored rows become readable. Passing every parent's nulls down would work too, but would
change arrays that are valid.

**Test.** `test_required_fields.py`.

**Cost.** One pass over the bitmaps of non-nullable struct fields for each decoded batch. Not benchmarked.
