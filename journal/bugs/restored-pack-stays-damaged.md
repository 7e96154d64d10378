# A restored pack stayed reported as damaged

**Found by:** An independent model that tested the storage fixes.

**Symptom:** The state stayed `failing` after a pack that had been truncated within a blob was restored.

**Cause:** The report had the range of the blob's unsent bytes, with the checksum of the whole blob.

**Fix:** A reply keeps the original handle for the report.

**Test:** `test_truncated_file_in_the_store_is_reported_until_it_is_restored`.

**Cost:** A second handle in memory for each blob of a reply.
