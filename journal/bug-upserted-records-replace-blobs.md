# Reference records replaced the photos of a blob column

**Found by:** An independent model that tested the clients.

**Symptom:** Rows that were read with `references` and upserted into a blob column stored JSON text.

**Cause:** Records and objects have the same Arrow type.

**Fix:** A result marks its fields of records in their metadata, and a blob column refuses such a field. Recognizing
records by content was rejected, because a backup of a table that holds such bytes could not be restored. Rows that lose
the metadata, as in pandas, are still accepted.

**Tests:** `test_records_are_refused_by_a_blob_column`, an expected failure for pandas.

**Cost:** None.
