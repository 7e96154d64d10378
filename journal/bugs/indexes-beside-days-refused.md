# Indexes beside consecutive days can be refused

**Found by** an independent model that tested the import.

**How it showed.** `dinov2_{1..5}.npy` beside February 5 to 9 gets "a shard is missing". Our comparison of partial dates caused it.

**Cause.** Any shared number above 1 counts as a shared year or month.

**Fix.** Only constant numbers count, and no small one that is attached to a letter or follows `of`.

**Tests.** `test_indexes_beside_consecutive_days_are_joined`, `test_count_of_shards_is_not_taken_for_a_month`.

**Cost.** `dinov2_{1..4}` beside February 5, 6, 8 and 9 is joined, as `emb_{1..4}` is, although each side may lack a shard.

**Wrong guess.** We assumed that a number in both names is part of a date.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
