# A JSON dataset lost a key that first occurred late in a file

**Found by** an independent model that tested the clients and connectors.

**Symptom.** A `merge` of a 2 MB file whose last row alone had `"rights": "revoked"` succeeded, and left the photo `cleared`.

**Cause.** [The check of a dataset's files](dataset-files-altered.md) trusted `physical_schema`, which pyarrow infers from the
first block of 1 MiB. Its scanner ignores other keys.

**Fix.** Each JSON file is parsed once more, in chunks of 16 MiB, and a key or field that the scanner would drop is refused.

**Tests.** `test_late_key_of_a_json_file_is_not_dropped`, `test_late_json_field_is_refused_only_in_a_selected_column`.

**Cost.** Reading 800,000 short rows took 0.8 s, against 0.3 s for pyarrow alone, in one run.

**Wrong guess.** I expected a `schema` with the key to avoid the loss. pyarrow 27 then returns nulls for it.
