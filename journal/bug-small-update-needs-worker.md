# A small update needed a fetch worker

**Found by** an independent model that tested tables.

**Symptom.** With the only worker paused, clearing one blob or setting 20 integers failed with `UNAVAILABLE`.

**Cause.** Blob columns had no patches, and inline values were limited to 2 KiB of Arrow IPC, most of it framing.

**Fix.** An update of up to 1,024 rows clears blobs with a patch. A purge reads the cleared handles from the segment's file,
and compaction counts those rows like deleted ones. Such patches are never merged: the result would hold other rows' handles, which a concurrent
copy could inherit after their blobs have moved. The segment is rewritten instead.

**Tests.** `commits/updates.rs`, `test_cleared_blobs.py`.

**Cost and limits.** A full patch list with a cleared blob causes a rewrite of its segment.

**Open.** An update of about 10 or more columns uploads a file. `an_update_of_many_short_columns_needs_no_fetch_worker` is expected to fail.
A higher limit [was worse](bug-wide-updates-block-takedown.md). A fix needs an inline encoding without Arrow's framing.
