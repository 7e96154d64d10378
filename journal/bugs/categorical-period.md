# A categorical pandas period was stored as its ordinal

**Found by:** An independent model that tested the fixes of the clients.

**Symptom:** A merge stored the year 2024 as 54.

**Cause:** arrow-rs keeps no field for a dictionary's values, so their extension type was lost before it was checked.

**Fix:** The Python binding [keeps that extension type](encoded-period-ordinal.md).
The new test also showed that `to_pandas` returned ordinals for a period column with a null. It returns periods.

**Tests:** `test_categorical_period_is_refused_by_an_integer_column`,
`test_categorical_period_creates_a_column_of_periods`.

**Cost:** A `pandas.cut` column needs a column of intervals, like other intervals.
