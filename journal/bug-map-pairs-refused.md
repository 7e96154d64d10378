# A map in Python dictionaries cannot be written back (open)

**Found by** an independent model that tested the clients and connectors, as a lead.

**Symptom.** `merge(rows.to_pylist())` is refused if a column is a map. No value changes.

**Cause.** pyarrow returns a map as a list of pairs. Python objects are converted without the table's schema, so that is a list of lists.

**Not tried.** Inferring a map from pairs, which would refuse coordinates for a column of lists.

**Test.** `test_map_is_written_back_from_dictionaries`, an expected failure.
