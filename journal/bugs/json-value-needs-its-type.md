# JSON of photo tools and databases was refused for an existing table

**Found by** an independent model's test of ordinary inputs.

**Symptom.** `"keywords": "pier"` for a list column, `"caption": 7` for a text column, and `"embedding": "[1,0.5]"` got `expected [` or `expected string`.

**Cause.** Each value had to have its column's JSON type.

**Fix.** A batch that cannot be decoded is rewritten by `json_coercion.rs` and decoded again. Only a value with one reading is rewritten: `"pier, dock"` may be one keyword or two, and stays
refused, as does a number for a string ID, whose leading zeros may be lost.

Changing the decoders instead would also have changed CSV, where `1.000` for a list of integers would have passed the check of thousands separators.

**Test.** python/tests/imports/test_import_json_types.py.

**Cost.** None for files that were accepted. A batch with such a value is parsed up to three times.
