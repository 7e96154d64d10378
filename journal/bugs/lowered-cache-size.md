# A lower `--cache-size` did not shrink the cache

**Found by:** An independent model that tested storage.

**Symptom:** The cache kept 40 MiB with a limit of 8 MiB.

**Cause:** Files were evicted only for a fill, and only by its length.

**Fix:** The worker evicts the excess when it starts.

**Test:** `test_restart_with_a_lower_cache_size_shrinks_the_cache`.
