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

**A false alarm afterwards:** In one of four runs, the tester's script found three files with one copy after a drain, while `status` reported none as
under-replicated. It counts the copies of every file that the drained worker had, live or not, and a frozen disk cannot delete its copy of one that
is collected later. A purge and a collection right after the script's listing left 3, 1 and 5 such files in three runs. All were on the frozen
disk and were deleted once it thawed, and every row was intact. The first run's files were not kept.
