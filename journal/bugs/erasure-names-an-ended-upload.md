# A waiting erasure named an upload that had ended

**Found by:** One timeout of `test_waiting_erasures_name_the_lease_and_leave_the_reserve_after_restarts`. It did not recur in 24 runs, so the cause was found by reading, and is not proved for that run.

**Symptom:** On a full disk, an erasure showed an open upload as its blocker, for as long as an earlier erasure waited for a lease.

**Cause:** One task takes all erasures of a table, and purges those that no upload blocks. The others got no update until that purge ended. A killed node leaves such an upload.

**Fix:** They get the blockers of the running purge.

**Test:** `test_erasure_that_waited_for_an_upload_names_the_lease_of_an_earlier_one`, which timed out in the same way before the fix.
