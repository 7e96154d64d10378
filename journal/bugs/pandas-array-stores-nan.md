# The missing value of a pandas array was stored as NaN

**Found by** an independent model that tested the clients.

**How it showed.** The missing value of a bare `Categorical` of floats matched `fee > 100`. Sparse and NumPy-backed arrays stored NaN too.

**Cause.** Only series and indexes were asked for `isna()`. An array without `__arrow_array__` was read as a plain iterable.

**Fix.** Such an array is asked too.

**Test.** `test_missing_value_of_a_pandas_array_is_null`.

**Cost.** None known.
