# The state was healthy while the store was down or damaged

**Found by:** An independent model that tested storage.

**Symptom:** Every write failed for 70 s, or a blob was `DATA_CORRUPTED`, and `status` exited with 0.

**Cause:** No error of the store reached the state.

**Fix:** Each node probes the store every 10 s, which gives `store_unavailable`. A read that finds a file damaged or
missing reports the range to the controller, which verifies it in each round while the file is live, and that gives
`store_corruption`.

**Test:** `test_unmounted_store_is_reported_and_gets_no_directory`, `test_bucket_outage_is_reported_until_it_ends`,
`test_damaged_file_in_the_store_is_reported_until_it_is_restored`.

**Cost:** One GET every 10 s on each node. A new controller learns of damage only from the next failed read.
