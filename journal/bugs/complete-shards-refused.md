# Complete shards were refused if one side had two-part numbers

**Found by** an independent model that tested the fixes of the import and the clients.

**Symptom.** In `photos_v1/`, `emb_0` to `emb_3` beside `rank0_part0` to `rank1_part1` failed with "a shard is missing".

**Cause.** [The comparison of keys](shards-of-dates-and-offsets.md) extended the shorter key with the constant number before it.
That suits a day and its month, but here it took the directory's 1.

**Fix.** An index or row offset from 0 or 1 is not extended.

**Test.** `test_complete_shards_with_different_numbers_are_joined`.

**Cost.** This hid the gap in `0_0, 0_1, 0_2` beside `0_0, 0_2, 1_0`, and in dates from the first of a month, which needed
[another fix](shard-formats-hide-gap.md).

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
