# Abandoned requests kept their leases

**Found by** a model's [code review](../code-review.md), and reproduced by an independent model. A cancelled `GetFlightInfo` blocked an
erasure for 10 minutes, and an HTTP page past its `timeout_ms` for 5.

**Cause.** Both released their lease after an error, but not when their future was dropped. Any read that was dropped during
the grant's transaction leaked its lease too.

**Fix.** The grant runs in a task that returns a guard. The guard releases the lease, and closes the cursor, unless the reply is
complete.

The review also found that read-ahead could hold four blocks of 4 MiB against a reservation of 8 MiB. Blocks have at most 2 MiB.

**Tests.** `cancelled_flight_plan_releases_its_lease` and `test_page_that_times_out_leaves_no_lease`.
