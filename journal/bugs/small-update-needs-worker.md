# A small update can need a fetch worker (open)

**Found by** an independent model that tested tables.

**Symptom.** With the only worker paused, clearing one blob or setting 20 integers fails with `UNAVAILABLE`.

**Cause.** Blob columns have no patches, and inline values are limited to 2 KiB of Arrow IPC, most of it framing.

**Attempts.** Both were worse than the bug, and were undone. A limit of 48 KiB [blocked takedowns and filled etcd](wide-updates-block-takedown.md).
Patches that clear blobs [filled the disk](cleared-blobs-fill-disk.md). A fix needs an inline encoding without Arrow's framing, and a compaction
that keeps one null patch for each blob column.

**Tests.** `an_update_that_clears_a_blob_needs_no_fetch_worker` and `an_update_of_many_short_columns_needs_no_fetch_worker` are expected to fail.
