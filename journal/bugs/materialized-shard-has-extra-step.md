# A materialized streaming shard of Ray took one more step

**Found by** an independent model's test of the clients.

**Symptom.** `streaming_split(3, equal=True)` of 97 rows, each shard cached with `materialize()`, gave 9, 8 and 8 batches of 4.

**Cause.** Only a streaming shard's own iterator looks for the mark of the extra row. The materialized dataset had the ordinary one.

**Fix.** `materialize()` records the row count of a shard with that mark in its context, as `split` does.

**Test.** `test_materialized_streaming_shards_have_equal_batch_counts`.

**Cost.** None: the count comes from the blocks' metadata.
