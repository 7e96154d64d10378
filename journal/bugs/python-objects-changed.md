# Some pandas, NumPy and Polars values were stored as other values

**Found by:** An independent model that tested the clients. Another found the `numpy.matrix` case.

**Symptom:** A `Timestamp` of the year -500 was stored as 1970, a `Timedelta` of 10^15 s as 0, and `timedelta64(5,
"10s")` as 5 s. A set lost nanoseconds, a categorical lost times of day, and a Polars `Object` column stored addresses.
A `numpy.matrix` raised `RecursionError`.

**Cause:** pyarrow reads the `datetime` base of a pandas scalar, and ignores the multiple of a NumPy unit. Sets and
categories bypassed the exact conversion. A matrix keeps two dimensions when it is reshaped.

**Fix:** pandas scalars beyond Python's range, and Polars frames of objects, are refused. An update computes a duration
from its unit. Sets, categories and Polars series of objects take the exact conversion.

**Tests:** `python/tests/package/test_object_columns.py`.

**Cost:** None.
