# An unselected JSON key failed a write

**Found by** an independent model that tested the import's and the Python package's fixes.

**Symptom.** A key with numbers and strings raised `ArrowInvalid`, although the scanner omitted it. So did a fragment of a file object.

**Cause.** The check for late keys inferred the types of all keys. pyarrow closes a file object after its first read.

**Fix.** A chunk that fails is parsed again with only the checked values. A file object is refused with the remedy, because
skipping its checks could drop or erase values.

**Tests.** `test_unselected_json_key_may_have_several_types`, `test_json_fragment_of_a_file_object_is_refused_with_its_remedy`.

**Cost.** Such a chunk is also parsed by Python's `json`.
