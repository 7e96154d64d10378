# A forked child hung on a lock of its parent

**Found by:** An independent model that tested the clients. One run of the test suite had also shown a forked pool that
never returned.

**Symptom:** A child that dropped an inherited batch waited forever for the lock of the buffer pool.

**Cause:** A runtime thread held that lock at the fork. The same can happen to global locks that the child's own client
needs: `parking_lot`'s table of waiters, the metrics and `tracing`. That may explain the pool, which was never
reproduced.

**Fix:** A `pthread_atfork` handler suspends every worker between two tasks, and every calling thread between two polls,
so none holds a lock. A buffer that is dropped in another process also bypasses the pool, because pyarrow's own threads
can hold its lock. Replacing `parking_lot` was rejected, because `prometheus` uses it too, and it covers no other
global.

**Tests:** `test_child_that_is_forked_during_reads_frees_its_batches`,
`buffer_of_another_process_does_not_return_to_the_pool`.

**Cost:** A fork waits for the running polls, and reads and renewals pause while it lasts.
