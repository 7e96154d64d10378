# A plan accepted a column with missing vectors

**Found by** an independent model's test. With vectors in 3 of 100 rows, a plan and a search with `limit=0` reported 10 rows for each query, and only reading them was refused.

**Cause.** Such a request took its row count from the filter alone, without a ranking.

**Fix.** Only the default vector column, which has no nulls, takes that shortcut.

**Test.** `test_plan_refuses_a_column_with_missing_vectors`.

**Cost.** A plan on another column ranks one query.
