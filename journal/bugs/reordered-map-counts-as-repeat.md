# An update with another order of a map's entries counted as a repeat

**Found by** an independent model that tested values and types.

**Symptom.** Under a used `request_id`, an update that differed only in the order of a map given as a JSON object got the first acknowledgment, not `ALREADY_EXISTS`.

**Cause.** [The fix for struct fields](struct-order-in-repeat.md) sorts every object, since the hash is computed without the schema.

**Fix.** The fingerprint is unchanged. If an update has a map object with several entries, its record ends with a second keyed hash, of those
keys in order. A repeat computes that with the schema of the record's version. Earlier builds ignore the trailing bytes, and a record
without them is compared as before.

**Rejected.** A fingerprint that depends on the schema. It also keys the fence of a refused write, so a late attempt could commit once the
map column had been added, and it would refuse true repeats across an upgrade.

**Tests.** `test_update_with_a_reordered_map_is_no_repeat`; `a_repeat_must_list_the_entries_of_a_map_in_the_same_order` adds a renewal of the
record, a restore and a replaced secret. With the programs, a true repeat was acknowledged from feafbf5 and f129427 to this build, and from this build to f129427.

**Cost.** About 50 bytes in such a record, two catalog reads for its repeat, and one more parse of an update's values if the table has a map.
