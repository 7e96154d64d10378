# The simulation's writer read the files of a version that nothing protected

**Found by:** One run of all tests.

**Symptom:** `protected_files_survive_and_all_others_are_deleted` failed with `Writer: DATA_CORRUPTED`, in 3 of 48 further runs. The build before the fixes of
collection failed alike in 1 of 188. We do not know why the rates differ.

**Cause:** The test's writer takes the head without a pin, and reads its pack lists. If it is delayed, that version can be collected first. The checks of
pinned, leased and audited versions failed in none of these runs.

**Fix:** The writer asks a node without faults whether its base is still protected. If so, a missing file fails the test as before. In 128 runs of both
simulations, a file was missing 7 times, and no run failed, so that base was unprotected each time.

**Test:** The same.

**Cost:** None.
