# Complete shards were refused if one side had two-part numbers

**Found by** an independent model that tested the fixes of the import and the clients.

**Symptom.** In `photos_v1/`, `emb_0` to `emb_3` beside `rank0_part0` to `rank1_part1` failed with "a shard is missing".

**Cause.** [The comparison of keys](bug-shards-of-dates-and-offsets.md) extended the shorter key with the constant number before it.
That suits a day and its month, but here it took the directory's 1.

**Fix.** An index or row offset from 0 or 1 is not extended.

**Test.** `test_complete_shards_with_different_numbers_are_joined`.

**Cost.** A gap is missed if one side's first number is constant and its second counts from 0 or 1, as in `0_0, 0_1, 0_2` beside
`0_0, 0_2, 1_0`. That case of `test_shards_are_not_joined_if_a_first_or_last_one_is_missing` is expected to fail.
