# A small update starved under upserts

**Found by:** An independent model that tested the table core.

**Symptom:** Clearing 1,000 blobs took up to 402 attempts, and ended only with the load.

**Cause:** Writes of up to 1,024 IDs never got exclusive admission.

**Fix:** One that copies rows, or has a filter or a base version, gets it after two stale attempts. The others cannot
starve that way, and must not queue behind bulk writes.

**Test:** `a_small_update_that_copies_rows_ends_under_upserts`, `a_small_delete_with_a_predicate_ends_under_updates`.
