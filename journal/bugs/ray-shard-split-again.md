# A shard with an extra row could not be split again

**Found by** an independent model that tested the fixes of the clients. No release had it.

**Symptom.** Ray Train and `streaming_split` raised an `AssertionError` on a shard of `split(equal=True)`. A second `split`
gave equal row counts, but unequal batch counts.

**Cause.** The splitter divided a bundle's blocks, but not its slices. And the [extra row](ray-shard-batch-counts.md) kept its mark.

**Fix.** Each block keeps its own slice, and neither split inherits the extra row of its input.

**Test.** `test_shard_with_an_extra_row_is_split_again`.

**Cost.** None.
