# The text `25:00:00` was stored in a time column

**Found.** An independent model that tested the fixes of the clients updated a time to it, which pyarrow read as 01:00:00.
No release had this bug.

**Cause.** The parser accepted times outside the day and a `date64` with a time, so that stored ones could be
[written back](json-write-back.md). The text of such a value equals a typing error.

**Fix.** That change is undone, because a refusal is less harmful than a wrong value. Refusing only Python's tagged strings
would leave the bug in feeds, `--set` and HTTP.

**Test.** `test_text_of_an_invalid_time_or_date_is_refused`.

**Open.** Such values, which only an Arrow write can store, cannot be written back as text. Those cases of
`test_rare_values_round_trip_through_javascript` are expected to fail.
