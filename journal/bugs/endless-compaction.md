# An idle table with many boolean columns was compacted without end

**Found by** an independent model that tested the table core.

**Symptom.** 150,000 rows with 1,000 boolean columns were rewritten every 4 s, each time as a new version.

**Cause.** The rewrite estimated 2 bytes for a boolean, and cut its outputs at 80,000 rows. The policy used their real size, found
that they were not full, and merged them again.

**Fix.** Outputs are [cut by their measured size](rewrite-output-size.md), which is the one that the policy uses. Two consecutive
outputs together exceed the limit of a segment, so at least one is full, and merging ends.

**Test.** `compaction_of_many_boolean_columns_ends`.
