# A shard's extra row blocked distributed training

**Found by:** A model that reviewed [the fix of Ray's shards](bug-ray-train-shards.md).

**Symptom:** With 99 rows, 2 workers and batches of 7, one worker had 8 batches and the other 7. `DistributedDataParallel`
blocked until its timeout. `split(equal=True)` still dropped rows, and `split` with `locality_hints` reversed the blocks.

**Cause:** That fix gave the rows that Ray drops to the first shards, and covered only `streaming_split`.

**Fix:** The extra row is a marked block, which the shard's iterator appends to its last batch. With `drop_last` it is
dropped, like the other rows beyond the full batches. `split` divides in the same way, and ignores `locality_hints`.

**Tests:** `test_distributed_training_finishes_without_join`, `test_equal_shards_have_equal_batch_counts`,
`test_split_with_locality_hints_keeps_the_order`.

**Cost:** A last batch can have `batch_size + 1` rows. An iterator reads one batch further ahead.

**Open:** Batch counts can differ without a `batch_size`, after a transformation of a shard, which creates unmarked blocks,
and with fewer rows than shards. `test_equal_shards_always_have_equal_batch_counts` is expected to fail.

| Option | Rejected by reasoning, because |
| --- | --- |
| Divide the last batch of the shorter shards | A batch of one row cannot be divided, and fails in batch normalization |
| Repeat a row | A result has no duplicates |
| Raise if the batch counts would differ | It stops jobs without collective operations too |
