# An upload waits on a coordinator that cannot reach the store or any worker (not fixed)

**Found by:** A model that saw calls wait for up to 56 s. Another reproduced it by dropping the packets of one of two coordinators for 70 s.

**Symptom:** The longest upsert took 42 s without S3, and 35 s without the workers. Searches, blob reads, deletes and takedowns took at most
0.1 s. No call failed.

**Cause:** A ping reports only a fault of the catalog. The client [moves the upload](../client-failover.md) only after the coordinator has
exhausted its own retries, and returns to that coordinator 10 s later.

**Options,** by reasoning: Reporting the store in pings would also move reads and takedowns, and in an outage of the store would leave no
responsive coordinator to hedge to. A separate health for uploads changes the protocol. Shorter retries would fail the uploads that
cannot be repeated whenever S3 throttles.

**Test:** `test_uploads_avoid_a_coordinator_that_has_reported_its_store_unavailable` is an expected failure.
