# A run-end encoded or nested categorical period was stored as its ordinal

**Found by** an independent model that tested the last fixes.

**Symptom.** The year 2024 became 54 in an integer column, from Python, Flight and `import`. A plain period was refused.

**Cause.** The check of extension types looked neither at the values of a run-end encoding nor inside an encoded list.
And arrow-rs drops the extension type of a dictionary's values in the C interface. I had guessed that Flight and `import`
lose it too, but IPC has it on the dictionary's own field; there, only the creation of a table failed.

**Fix.** The check looks through both encodings. The Python binding moves a dictionary's extension type to its field, at
every depth, which replaces the decoding in Python. A new column keeps the pandas type of its encoded values.

**Tests.** `test_encoded_period_is_refused_by_an_integer_column`, `test_encoded_period_creates_a_column_of_periods`.

**Cost.** None.
