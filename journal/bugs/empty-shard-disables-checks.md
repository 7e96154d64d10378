# A file without rows disabled the comparison of shards

**Found by** an independent model that tested the operator's tools.

**Symptom.** Beside an empty Parquet file without a matrix, shards were joined across a gap.

**Cause.** Names and row counts were compared only if both sides had equally many files.

**Fix.** If they do not, the files without rows are omitted first.

**Tests.** `test_empty_shard_does_not_hide_a_gap`, `test_complete_shards_are_joined`.

**Cost.** An empty shard then counts as missing, so one side must not be renumbered around it.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
