# A repeat was refused after a restore replaced a very large schema

**Found by:** A model that read the code and this journal.

**Symptom:** The repeat of a committed merge got `INVALID_ARGUMENT`, which denies the commit.

**Cause:** A schema of more than half a transaction was not stored, and nothing recorded that.

**Fix:** A marker is stored. The repeat then takes the schema from its own version, and gets `COMMIT_UNKNOWN` if that
has expired.

**Test:** `a_repeat_is_not_refused_after_a_restore_replaced_an_oversized_schema`.
