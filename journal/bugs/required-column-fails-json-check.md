# A required column failed the check of a JSON dataset's keys

**Found by** an independent model that tested the Python client.

**How it showed.** With a `schema` that casts a non-nullable column, an unselected key of several types raised "a required field was null".
Our check for late keys caused it.

**Cause.** The check's second parse sets that column to null, and kept it required.

**Fix.** The fields of that parse are nullable.

**Test.** `test_unselected_json_key_may_have_several_types_beside_a_required_column`.

**Cost.** None.

**Wrong guess.** We had tried only inferred schemas, whose fields are nullable.
