# A conditional write was refused if its `where` column had replaced one of the base version

**Found by** an independent model that tested values and types.

**Symptom.** After a restore had removed a column of `base_version`, a `where` on a column added since got `INVALID_ARGUMENT: column does not exist`.

**Cause.** Missing columns counted as null only if the current schema started with all columns of the base.

**Fix.** The predicate is bound to the base's schema with the missing names appended. I first mapped the indexes of the bound predicate, which cannot handle a name that returns with another type.

**Limit.** Such a name keeps the base's type there, so a predicate that is invalid for that type is refused. Counting it as null would hide the rows that the caller read.

**Test.** `test_replaced_columns.py`. Its `test_where_may_be_invalid_for_the_type_of_the_base_version` shows the limit, and is expected to fail.
