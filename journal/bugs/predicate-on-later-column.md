# A conditional write could not filter on a column added after its base version

**Found by:** An independent model that checked recorded histories.

**Symptom:** `INVALID_ARGUMENT`, although no row differed.

**Cause:** The predicate was parsed with the schema of the base version.

**Fix:** The coordinator evaluates it on the base version's rows, with null for the later columns.

**Test:** `a_conditional_predicate_may_name_a_column_that_the_base_version_lacks`.

**Cost:** Without `ids`, it reads the predicate's other columns of every row.
