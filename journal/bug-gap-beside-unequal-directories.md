# A gap beside directories of unequal sizes is joined

**Found by** an independent model that tested the import.

**How it showed.** `emb_{0,2,3}` with 8, 5 and 8 rows was joined with the directories 0, 1 and 2, which had 8, 8 and 5.

**Cause.** Names are compared only if the row counts are equal in order.

**Fix.** Open. To try: also compare them if the counts are equal after sorting.

**Test.** `test_gap_beside_directories_of_unequal_sizes_is_refused` is an expected failure.

**Cost.** None yet.

**Wrong guess.** We took unequal counts to mean that the sides are divided differently.
