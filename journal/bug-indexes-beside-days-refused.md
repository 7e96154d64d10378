# Indexes beside consecutive days can be refused

**Found by** an independent model that tested the import.

**How it showed.** `dinov2_{1..5}.npy` beside February 5 to 9 gets "a shard is missing". Our comparison of partial dates caused it.

**Cause.** Any shared number above 1 counts as a shared year or month.

**Fix.** Open. To try: ignore numbers that are attached to letters or follow `of`.

**Test.** `test_indexes_beside_consecutive_days_are_joined` is an expected failure.

**Cost.** None yet.

**Wrong guess.** We assumed that a number in both names is part of a date.
