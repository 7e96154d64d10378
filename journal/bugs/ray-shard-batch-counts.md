# A shard's extra row blocked distributed training

**Found by:** A model that reviewed [the fix of Ray's shards](ray-train-shards.md).

**Symptom:** With 99 rows, 2 workers and batches of 7, one worker had 8 batches and the other 7. `DistributedDataParallel`
blocked until its timeout. `split(equal=True)` still dropped rows, and `split` with `locality_hints` reversed the blocks.

**Cause:** That fix gave the rows that Ray drops to the first shards, and covered only `streaming_split`.

**Fix:** The shard's iterator appends the extra row to its last batch. With `drop_last` it is dropped, like the other rows
beyond the full batches. A streaming shard marks that row's block. A transformation would lose such a mark, so a shard of `split`
has its row count in its context, which derived datasets inherit. `split` ignores `locality_hints`.

**Tests:** `test_distributed_training_finishes_without_join`, `test_equal_shards_have_equal_batch_counts`,
`test_equal_shards_always_have_equal_batch_counts`, `test_transformed_shard_keeps_its_rows`, `test_split_with_locality_hints_keeps_the_order`.

**Cost:** A last batch can have `batch_size + 1` rows. An iterator reads one batch further ahead.

**Open:** With fewer rows than shards, some shards have no batch. Equal counts would need a dropped row, a repeated row or an empty batch,
whose mean loss is NaN. That case of the third test is expected to fail. Without a `batch_size` each block is a batch, and Ray
equalizes rows, not blocks. A `flat_map` after the split multiplies the extra row, and its output does not show which rows came from
that one: `test_shards_whose_rows_are_multiplied_have_equal_batch_counts` is expected to fail.

| Option | Rejected by reasoning, because |
| --- | --- |
| Divide the last batch of the shorter shards | A batch of one row cannot be divided, and fails in batch normalization |
| Repeat a row | A result has no duplicates |
| Raise if the batch counts would differ | It stops jobs without collective operations too |
