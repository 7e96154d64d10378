# A JSON dataset can still round a large integer

**Found by** an independent model that tested the Python client.

**How it showed.** 2^53 + 1 in a later file is stored as 2^53 if its list or struct column begins with a block of nulls, or if the scanner
extracts, casts or swaps the column.

**Cause.** pyarrow converts it to the first file's float type. Our check does not descend into a column of the null type, and needs equal types.

**Fix.** Open. To try: descend with the null type, and read the column from the fragment for such scanners.

**Test.** `test_nested_json_integer_after_nulls_is_not_rounded` is an expected failure.

**Cost.** None yet.

**Wrong guess.** We had tried leading nulls only in a flat column.
