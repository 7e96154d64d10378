# A pandas series of rows erased and truncated values

**Found by** an independent model that tested the clients.

**How it showed.** A merge of a series of dictionaries stored null for a key that one row omitted, cut a datetime after a date to midnight,
and dropped nanoseconds.

**Cause.** A series has `__arrow_c_stream__`, which for the dtype `object` is pyarrow's inference.

**Fix.** Such a series is read as a list of rows. A row's NaN is still null, as in a frame. Typed series keep their stream.
The frames of pandas, and the frames and series of Polars, were checked already.

**Test.** `test_series_of_rows_is_checked_like_a_list`, `test_series_of_rows_keeps_values_and_nulls`.

**Cost.** A NaN inside a row's list or struct is now stored as NaN, as in a frame.

**Wrong guess.** We took every C stream for typed data. Another library's wrapper of a pandas object is still read as the stream that it exports.
