# One damaged download stayed in the S3 cache

**Found by:** An independent model that tested storage.

**Symptom:** A row was `DATA_CORRUPTED` on every read, also after a restart, although the bucket was intact.

**Cause:** The cached file's checksum came from the download itself, so each verification passed.

**Fix:** A reported mismatch evicts the cached file.

**Test:** `test_damaged_download_leaves_the_cache`.

**Cost:** A mismatch that arose in transit costs one download.
