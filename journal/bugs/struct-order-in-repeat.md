# A repeat with another order of struct fields was refused

**Found by:** An independent model that checked recorded histories.

**Symptom:** `ALREADY_EXISTS` for an applied update.

**Cause:** Only the columns were sorted for the fingerprint.

**Fix:** All objects are sorted, for the hash only, since a map column keeps the given order. The unsorted fingerprint
of an earlier release is accepted too.

**Test:** `a_repeat_may_list_the_fields_of_a_struct_in_another_order`.
