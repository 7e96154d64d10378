# `add_columns` dropped extension types

**Found by:** An independent model that tested the clients.

**Symptom:** An added `uuid` column returned bytes, a `bool8` column integers, and a period column refused periods.

**Cause:** The action takes each type as text, and Arrow's notation has only the storage type.

**Fix:** The action also accepts `Extension("name", "metadata", "storage type")`, which Python sends.

**Tests:** `test_added_column_keeps_its_extension_type`.

**Cost:** None. Columns that were added earlier keep their storage type.
