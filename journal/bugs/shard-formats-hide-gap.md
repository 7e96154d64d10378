# Shards in different formats were joined across a gap

**Found by** independent models that tested the import's fixes and the operator's tools.

**Symptom.** Each side lacked another shard, and rows got other rows' vectors: `2024-01-30` beside `20240130`, `0_999` beside
`1_1000`, `0_0, 0_1, 0_2` beside `0_0, 0_2, 1_0`, and the days of one month beside those of two.

**Cause.** A gap showed only in a comparison of both sides' numbers, which needs one unit and one format.

**Fix.** A date is one number, however it is written. Sides that still cannot be compared are each checked alone: a side
that counts from 0 or 1 in constant steps may skip a step only where the other does.

Row counts keep complete inputs loading. That check applies only if at least half of the shards have one size, because Spark
skips the numbers of empty partitions. No number is compared if one names shards of different sizes on the two sides.

For 208 pairs of naming schemes, with six shards of one row:

| | Before | After |
| --- | --- | --- |
| Complete inputs that are refused, of 208 | 14 | 10 |
| Inputs with different gaps that are joined, of 1,248 | 900 | 549 |
| Inputs with one gap on both sides that are refused, of 208 | 13 | 102 |

**Tests.** `test_shards_are_not_joined_if_a_first_or_last_one_is_missing`, `test_complete_shards_are_joined`.

**Cost.** Indexes with a gap are refused beside dates or words, even if those lack the same shard.

**Open: no fix is possible** where the remaining files are also a complete input, name for name and row count for row count.
A .npy file has no IDs, so nothing else relates it to a file. Dates and words have no constant step, and no side shows that
its last shard is missing. So `0, 1, 2` beside January 2, 3 and 5 may lack `3` and January 4, or be three working days.
Requiring equal names would refuse every such complete input. The case `0, 1` beside `0, 5` of the first test is expected to fail.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
