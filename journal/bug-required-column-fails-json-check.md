# A required column can fail the check of a JSON dataset's keys

**Found by** an independent model that tested the Python client.

**How it showed.** With a `schema` that casts a non-nullable column, an unselected key of several types raises "a required field was null".
Our check for late keys caused it.

**Cause.** The check's second parse gives that column the null type, and keeps it required.

**Fix.** Open. To try: make the fields of that parse nullable.

**Test.** `test_unselected_json_key_may_have_several_types_beside_a_required_column` is an expected failure.

**Cost.** None yet.

**Wrong guess.** We had tried only inferred schemas, whose fields are nullable.
