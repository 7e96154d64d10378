# Shards were shifted within one group

**Found by** the model that fixed the earlier gaps.

**Symptom.** `train_{1,2,3}, val_0` were joined with `train_{0,1,2}, val_0`.

**Cause.** Keys that differ only in their numbers were accepted, because one side may count from 1.

**Fix.** If one numbered key is joined with itself, every key that both sides have must be.

**Tests.** `test_first_and_last_shard_of_one_group_may_not_be_missing`.

**Cost.** A side that counts only some of its groups from 1 must be renamed.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
