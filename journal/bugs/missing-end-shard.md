# Shards were joined across a gap if the other side lacked its first or last shard

**Found.** An independent model that tested the operator tools joined `emb_{0,1,2}` with `meta_{0,1,3}`. A third of the rows
got other photos' vectors.

**Cause.** The numbers were compared only if both ends were equal.

**Fix.** They are also compared if their ranges overlap and both count shards, as a step of 1 or 2 shows. They must then be
equal, or differ by 1 throughout.

Consecutive numbers that differ by 1 also result if one side lacks its first shard and the other its last. They are accepted
only if they begin with 0 and 1, no name declares more shards, as `1-of-4` can, and the sides have different stems:
`shard_1.npy` belongs to `shard_1.parquet`.

**Tests.** `test_shards_are_not_joined_if_a_first_or_last_one_is_missing`, `test_shards_of_one_name_do_not_count_from_0_and_from_1`.

**Open: no fix is possible** for `emb_{1,2,3}` beside `meta_{0,1,2}`. One shard of another size, such as a short last one, exposes
the shift. If all have one size, these are the files of a complete input whose two writers count from 1 and from 0, and a refusal would
refuse that input. That case of the first test is expected to fail.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
