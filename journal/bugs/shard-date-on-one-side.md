# A gap was joined if only one side's names were whole dates

**Found by** an independent model that tested the import's and the Python package's fixes.

**Symptom.** `2024-{05,07,08}.npy` were joined with `year=2024/month={5,6,8}`, and the complete months 1, 2, 4 and 5 were refused.

**Cause.** [An earlier fix](shard-formats-hide-gap.md) normalized each side's dates alone, so 202405 was compared with 5.

**Fix.** If one side has dates and the other only days or months, the original numbers must be equal. Comparing the original
numbers in every case would refuse indexes beside working days again.

**Tests.** `test_gap_is_refused_if_only_one_side_has_whole_dates`, `test_equal_dates_are_joined_if_only_one_side_has_whole_dates`.

**Cost.** Indexes 1, 2, 3 beside January 1, 2 and 4 are refused, because they can be days.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
