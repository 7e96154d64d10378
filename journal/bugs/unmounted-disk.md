# An unmounted disk or store acknowledged writes and deletions

**Found by:** An independent model that tested storage.

**Symptom:** Commits went into the bare mount point and were unreadable after the remount. An erasure finished while the
unmounted disk had the blob.

**Cause:** Every operation went by path, `files/` was created wherever that led, and a missing file counted as deleted.

**Fix:** A node keeps its data directory and `files/` open, and compares them with their paths around each write and
before each deletion, for its caches too. A mismatch lasts until a restart. A directory store rereads its identity file
instead, so that it can be remounted, and gets its `files/` only after that check.

**Test:** `unmounted_disk_takes_no_file_and_confirms_no_deletion`,
`unmounted_store_takes_no_file_and_confirms_no_deletion`.

**Cost:** Four `stat` calls for each replica, and two small reads for each file of a directory store.

**Rejected:** Exiting on a mismatch, by reasoning: a supervisor would restart the node on the bare mount point, as a new
worker that the remount then hides.
