# Shards that are named by date or row offset were joined across a gap

**Found by** an independent model that tested the fixes of the import.

**Symptom.** `emb_{0,1000,2000}` with `meta_{0,2000,3000}` gave two thirds of the rows other photos' vectors. So did weekly dates.

**Cause.** [Numbers were compared](missing-end-shard.md) only if each side had a step of at most 2, and only a name's first
varying number was, which in `2024-01-29` may be the month.

**Fix.** Two sides that share a number, or a key of several numbers, have one unit, and must be equal or 1 apart throughout.
The exception is an index from 0 or 1 beside larger steps, since shard 1000 and row 1000 are a coincidence. Indexes are also
compared if their ranges are adjacent.

**Tests.** `test_shards_are_not_joined_if_a_first_or_last_one_is_missing`, `test_complete_shards_with_different_numbers_are_joined`.

**Cost.** Start offsets beside exclusive end offsets are refused if all shards have one size: they are the names of a missing first and last shard.

Sides in different units need [another check](shard-formats-hide-gap.md).

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
