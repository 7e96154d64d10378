# The workers of uWSGI lost acknowledged writes

**Found by:** An independent model's test of the clients.

**Symptom:** A web application connected at its import, and stock uWSGI forked four workers. All 40 writes returned a commit, but 9 to 14 of 20 takedowns and 12
to 14 of 20 upserts were not applied.

**Cause:** Request IDs came from the thread's generator, which only `os.register_at_fork` reseeded. uWSGI forks from C, so the workers drew equal IDs, and each
got its sibling's acknowledgment. The server does not compare the writes of generated IDs.

**Fix:** Every identifier comes from the operating system. This is the second bug of that kind, so it is not another reseed: a `pthread_atfork` handler would
have fixed uWSGI, but not the clone of a running machine.

**Test:** `test_children_that_are_forked_from_c_send_distinct_request_ids`, which bars 1 of 4 IDs without the fix.

**Cost:** One system call for each identifier. Not timed alone.
