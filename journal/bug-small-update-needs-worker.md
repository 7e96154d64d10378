# A small update needed a fetch worker

**Found by** an independent model that tested tables.

**Symptom.** With the only worker paused, clearing one blob or setting 20 integers failed with `UNAVAILABLE`.

**Cause.** Blob columns had no patches, and inline values were limited to 2 KiB of Arrow IPC, most of it framing.

**Fix.** An update of up to 1,024 rows clears blobs with a patch, and inline values may take 48 KiB of a log entry's 64. A purge reads the cleared handles from the segment's file,
and compaction counts those rows like deleted ones. Such patches are never merged: the result would hold other rows' handles, which a concurrent
copy could inherit after their blobs have moved. The segment is rewritten instead.

**Tests.** `commits/updates.rs`, `test_cleared_blobs.py`.

**Cost and limits.** A full patch list with a cleared blob causes a rewrite of its segment. Updates of many columns make log entries and checkpoints larger.
