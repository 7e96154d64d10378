# A map in Python dictionaries could not be written back

**Found by** an independent model that tested the clients and connectors, as a lead.

**Symptom.** `merge(rows.to_pylist())` was refused if a column was a map. No value changed.

**Cause.** pyarrow returns a map as a list of pairs. Python objects are converted without the table's schema, so that was a list of lists,
or an error if keys and values had different types.

**Fix.** The server converts lists of two-item lists for a map column. The client infers a map from tuples only if they have no common type.
Both steps apply only to input that was refused before.

**Rejected.** Inferring a map from all pairs, which would refuse coordinates for a column of lists.

**Tests.** `test_map_is_written_back_from_dictionaries`, `test_list_of_invalid_pairs_is_not_a_map`.

**Cost.** `create_table` gives tuples such as `("iso", 100)` a map column instead of refusing them.
