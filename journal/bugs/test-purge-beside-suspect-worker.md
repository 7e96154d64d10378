# A test's purge ran on the coordinator, once

**Found by:** One run of all tests.

**Symptom:** `test_the_coordinator_uploads_neither_a_load_nor_its_purge` saw no upload of the worker for the purge, and no warning. 160 further runs passed.

**Cause:** The fixture restarted the worker after the coordinator. A call in between marks the worker as suspect until the next ping, 200 ms later, and a
suspect worker gets no rewrites. The store's files show that the failed run reached its purge 156 ms after the worker's start. With such a call forced, 2 of 48
runs failed alike.

**Fix:** The fixture restarts the worker first, so the coordinator's process never sees it stopped. No assertion changed. With the forced call, 48 of 48 runs
then passed.

**Test:** The same.

**Cost:** None.
