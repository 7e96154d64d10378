# Numbers and times were stored as other values

**Found.** An independent model that tested export, import and upgrades merged pandas' `1.2345678901234568e+18` into an
integer column, and `"5.000"` into a struct. An independent model that tested the interfaces stored the decimal
123456790 as the `float32` 123456792. Others stored the pandas period 2024 as 54, a struct with a repeated key, and a
local time that occurs twice.

**Cause.** Text skipped the check that a JSON float gets. A decimal's cast was verified through the float's shortest
text, not its value. Only top-level strings were checked for two readings. A write ignored extension types. Arrow picks
an offset for an ambiguous local time.

**Fix.** Each is refused. An exponent that hides digits is refused only from 10^11 on, because R writes an exact
`1e+05`. Fractions are still rounded to their float column, since ordinary files have more digits than a float.

**Tests.** `test_float_text_that_may_be_a_rounded_integer_is_refused`,
`test_nested_point_that_may_separate_thousands_is_refused`, `test_ambiguous_text_for_a_typed_column_is_refused`,
`test_integer_is_not_rounded_into_a_float_column`, `test_period_is_stored_only_in_a_column_of_its_frequency`,
`test_local_time_that_a_zone_skips_or_repeats_is_refused`.
