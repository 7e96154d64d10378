# A lost key of request IDs kept the status failing

**Found by:** An independent model that tested operations.

**Symptom:** After `discard-lost`, `status` had `files_unavailable` for up to 105 minutes, without a lost row.

**Cause:** The key belongs to no table, so nothing discarded it.

**Fix:** The last step of `discard-lost` searches for the keys as for history files, and replaces the lost ones by a new key.

**Test:** `test_status_recovers_from_a_lost_fingerprint_key`.

**Cost:** One more catalog read in `discard-lost`. Other coordinators use the lost key for up to 60 s more.
