# Reference records replaced the photos of a blob column

**Found by:** An independent model that tested the clients.

**Symptom:** Rows that were read with `references` and upserted into a blob column stored JSON text.

**Cause:** Records and objects have the same Arrow type.

**Fix:** A result marks its fields of records in their metadata, and a blob column refuses such a field. pandas and
dictionaries lose that mark, so the coordinator also refuses a blob that is a record byte for byte, as a commit encodes it.
That was first rejected, because the backup of a table that already holds such bytes could not be restored. A writer
can now state `pinrank.records=false`, and `import` does so for the blob columns of an export.

**Tests:** `test_records_are_refused_by_a_blob_column`, `test_blobs_that_only_resemble_records_are_stored`,
`test_import_accepts_a_record_as_a_blob_only_from_an_export`.

**Cost:** A blob that is compact JSON with exactly the keys `uri`, `size`, `etag` and perhaps `version`, in that order,
needs the mark.
