# Shards whose keys are not decimal were joined across a gap

**Found by** an independent model that tested the fixes of the import and the clients.

**Symptom.** Each side lacked another shard, and `meta_cities.parquet` got the vectors of `emb_food.npy`.
So did hexadecimal indexes, and dates with a hash.

**Cause.** Only decimal numbers were compared.

**Fix.** A key is a path without its side's common prefix and suffix. If both sides have at least half of the keys, a key
must not be paired with one that has other letters, unless it is its prefix, as `val` is of `validation`. Hexadecimal indexes may count from 0 on one side and from 1 on the other.

**Test.** `test_shards_are_not_joined_if_a_first_or_last_one_is_missing`.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
