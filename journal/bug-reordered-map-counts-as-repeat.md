# An update with another order of a map's entries counts as a repeat (open)

**Found by** an independent model that tested values and types.

**Symptom.** Under a used `request_id`, an update that differs only in the order of a map given as a JSON object gets the first acknowledgment, not `ALREADY_EXISTS`.

**Cause.** [The fix for struct fields](bug-struct-order-in-repeat.md) sorts every object, since the hash is computed without the schema.

**Why it is open.** A hash that depends on the schema would refuse true repeats after a change of columns or an upgrade, unless each got a fallback. Undoing the sort
would refuse true repeats too. Both are worse than keeping the first order of equal entries. I built neither.

**Test.** `test_update_with_a_reordered_map_is_no_repeat` is expected to fail.
