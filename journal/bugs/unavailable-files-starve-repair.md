# Files without a source stopped the repair of others

**Found by:** An independent model that tested replicas.

**Symptom:** With 3 of 6 workers silent, 432 of 443 files that had a copy were not rebuilt in 150 s.

**Cause:** Each round replaced a worker's queue with the same files in the same order. A failing file waited 10 s for each silent
holder, partly under one lock, and was charged to the rate limit.

**Fix:** A copy first asks the holders for zero bytes, and waits for none that pings show to be unreachable. A file without a
source is not charged. A failed file waits 1 to 8 s and goes last. A backoff alone would not do: the first attempt of each 16 such
files took over 20 s. The search for a lost file does not use the pings, so no file counts as lost sooner.

**Test:** `test_files_without_a_source_do_not_stop_the_repair_of_others`, `failed_files_wait_and_go_last`.

**Cost:** One more round trip for each batch of copies.
