# Shards were joined across a gap if the other side lacked its first or last shard

**Found.** An independent model that tested the operator tools joined `emb_{0,1,2}` with `meta_{0,1,3}`. A third of the rows
got other photos' vectors.

**Cause.** The numbers were compared only if both ends were equal.

**Fix.** They are also compared if their ranges overlap and both count shards, as a step of 1 or 2 shows. They must then be
equal, or differ by 1 throughout.

**Test.** `test_shards_are_not_joined_if_a_first_or_last_one_is_missing`.

**Open.** If one side lacks only its first shard and the other only its last, the names are those of a complete input with one
side that counts from 1. A refusal would refuse that input. That case of the test is expected to fail.
