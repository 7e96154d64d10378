# A gap beside directories of unequal sizes is joined

**Found by** an independent model that tested the import.

**How it showed.** `emb_{0,2,3}` with 8, 5 and 8 rows was joined with the directories 0, 1 and 2, which had 8, 8 and 5.

**Cause.** Names are compared only if the row counts are equal in order.

**Fix.** If at least half of the [keys](partition-keys-not-paired.md) are on both sides, each with equal row counts, they must cover
the same rows. Three or more groups whose row counts are equal only after sorting are refused too. Two can be swapped by coincidence.

**Tests.** `test_gap_beside_directories_of_unequal_sizes_is_refused`, `test_indexes_beside_directories_with_permuted_row_counts_are_refused`.

**Cost.** Sides that are divided independently into such groups are refused, as single files already were.

**Wrong guess.** We took unequal counts to mean that the sides are divided differently.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
