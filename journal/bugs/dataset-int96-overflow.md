# A pyarrow dataset turned the INT96 date 9999-12-31 into 1816

**Found by** an independent model that tested the clients.

**How it showed.** `create_table` accepted a dataset of such a Parquet file, with the wrong date. `pinrank import` keeps the date.

**Cause.** pyarrow reads INT96 as nanoseconds by default, and ignores the overflow.

**Fix.** Each INT96 column that the scanner may read is read again as milliseconds. A value beyond the range of nanoseconds is refused,
with the option that reads it correctly.

**Test.** `test_int96_timestamp_does_not_overflow`.

**Cost.** A file with nanosecond timestamps has its footer and its INT96 columns read twice. A value is refused even if a filter skips its row,
or if a scanner that renames or computes columns does not use it.

**Still open.** A fragment of a file object is not checked, because the scanner shares that object.
`test_int96_overflow_in_a_file_object_is_refused` is an expected failure.
