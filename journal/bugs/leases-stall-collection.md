# Leases on thousands of versions stalled collection, erasures and repair

**Found by:** An independent model that tested scale.

**Symptom:** HTTP pages beside 20 takedowns a second left 3,200 checkpoints in etcd. An erasure named no blocker for 4 minutes,
and ended 370 s after its last lease. With 1,100 checkpoints of 55 KiB and 200 Mbit/s from etcd, every collection and every round
of the controller timed out, for good.

**Cause:** Each expired version with a lease got a checkpoint, from a list that was not refreshed. The search for its predecessor
listed all earlier keys. Each view of the table read all values, in pages of up to 64 MiB that had to arrive in 2 s.

**Fix:** See [the design](../leased-versions.md). An erasure whose collection takes 10 s names the leases, or the collection
itself.

**Test:** `test_collection_cost.py`, `many_leased_versions_stay_in_the_log_until_their_leases_are_old`.

**Cost:** Beside more than 16 recently leased old versions, the files of the unleased versions between them stay for up to 10
minutes longer. A new controller or collector reads each checkpoint with its own call, 8 at a time.
