# Concurrent deletions multiplied the requests to a versioned bucket

**Found by:** An independent model that tested storage.

**Symptom:** After many drops and aborted uploads on versioned S3, coordinators held thousands of connections, and once an erasure stalled for
over 6 minutes.

**Cause:** Each drop collected all dropped tables, and each collection or aborted upload applied all tombstones. Nothing bounded these runs.
The slower the bucket became, the more of them overlapped.

**Fix:** `SharedRuns` runs one of each at a time on a node. The callers that arrive during a run share the next one. A run that lasts over a minute
continues without excluding the next.

**Test:** `test_slow_bucket_does_not_multiply_the_requests_for_a_deleted_file`, in which one file's versions were listed 22 times, and the unit tests
of `shared_runs.rs`. The stall itself was not reproduced.

**Cost:** A caller may wait for a run before its own.

**Rejected:** A plain mutex. One hung call would block all deletions. Beside a hung disk each run takes 5 s or more, so steady callers would
also queue without bound.
