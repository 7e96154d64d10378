# Returned values could not be written back

**Found.** An independent model that tested the interfaces found that `update` refused floats from 2^53 on after
JavaScript had printed them, a `date64` with a time of day and the time 24:00:00; that one map key failed a whole page;
and that a tagged string was stored as a number.

**Cause.** JavaScript pads a float's shortest digits with zeros, which looks like an inexact integer. Arrow writes
accept temporal values that the parser refused. `serde_json` reserves a key. `$string` was read like a plain string.

**Fix.** An untagged integer with a double's shortest digits is that double; beyond 64 bits it travels as the internal
tag `$float_digits`, which stays exact for decimals. Python tags integers from 2^53 on, so those are never rounded.
Accepting that temporal text [was undone](invalid-time-accepted.md); refusing the values at write time would strand existing
backups. A map with the reserved key is written as pairs, and a page is not parsed again. `$string` is refused for
numbers and durations, and `$binary` for strings.

**Tests.** `test_rare_values_round_trip_through_javascript`, `test_struct_field_with_a_reserved_name_is_returned`,
`test_tagged_value_of_another_kind_is_refused`.

I first escaped the reserved key, but `serde_json` compares it after unescaping. An update of a struct whose
first field has that name was still refused, so the Python binding and the coordinator rename the key, for `RawValue`, and build
the objects of an update themselves (`test_struct_field_with_a_reserved_name_is_updated`).
