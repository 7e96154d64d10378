# A hung disk on the controller stopped all rebuilds

**Found by:** An independent model that tested storage.

**Symptom:** For 75 s no group moved, while `status` showed the round from before the fault.

**Cause:** Calls to the node's own caches and reads of its own copies had no timeout, and a stale round of any age
counted as current.

**Fix:** Local cache calls time out like remote ones, and a late local read is hedged. Each kind of disk call has a
limit on its threads, which timed-out calls keep. An old round, or one that counts a stopped worker, is
`replicas_unknown`.

**Test:** `hung_cache_on_the_controller_stops_neither_deletion_nor_repair`,
`only_an_old_stale_comparison_leaves_the_replicas_unknown`, `hung_local_read_is_hedged_to_another_replica`.
