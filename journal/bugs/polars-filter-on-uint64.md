# Polars' filters failed on large `uint64` values and on `float16`

**Found by** independent models' tests of the clients.

**Symptom.** On `to_dataset()`, `pl.col("hash") > 7` raised `ArrowInvalid` if a row had a value from 2^63 on. A comparison of a `float16` column raised "no kernel".

**Cause.** The client applies the filter again with pyarrow. That casts `uint64` and an `int64` literal to `int64`, and compares no `float16`.

**Fix.** Such integers are compared as `decimal128(20, 0)`, and `float16` as `float32`. Both casts are exact.

**Test.** `test_polars_compares_large_unsigned_integers_and_half_floats`.

**Cost.** A cast of those columns in the client.
