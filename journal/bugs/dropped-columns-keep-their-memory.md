# Dropped columns kept or regained their search memory

**Found by** an independent model's tests of 0.3.0, twice.

**Symptom.** The drop of an integer column raised a table's estimate to 892 MB, because a 1,024-d column had been dropped and compacted long before. Upserts were refused. And without a call of `compact`, no dropped value was ever freed, although the manual says so.

**Cause.** A segment records only how many columns had been dropped before it, and any later drop counted them all. Only explicit compactions tested for dropped values.

**Fix.** The versions of the drops give their order, so a vector column counts only for the segments from before its own drop. `Policy::plan_jobs` takes the schema and tests for dropped values itself, for both callers.

**Tests.** `test_drop_of_a_narrow_column_takes_no_capacity` and `test_background_compaction_frees_a_dropped_column`.

**Cost.** Each drop now rewrites the table in the background, as documented. So does the upgrade, for a table with uncompacted drops.
