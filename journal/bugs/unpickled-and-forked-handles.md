# Copies of a client or a snapshot hung a pool, failed at once, or lost the lease

**Found by:** An independent model that tested the clients.

**Symptom:** A pool never returned once the lease of its tasks' snapshot had ended. The first call after a fork or
unpickling failed at once during a restart of 2 s. A forked dataset lost its lease when the parent dropped its own.

**Cause:** Unpickling made requests, and a pool loses a task whose unpickling raises. A reconnection sent one ping
without a retry. Only the parent had a renewal task.

**Fix:** A reconnection sends no ping. A snapshot is pickled as its description, and unpickling starts a renewal in the
background. An inherited snapshot does that at its first use. Doing it at every fork was rejected, because any idle
child would keep the lease, and so block erasures.

**Tests:** `test_pool_reports_the_lost_lease_of_a_task`, `test_first_call_of_an_unpickled_object_is_retried`,
`test_a_forked_dataset_keeps_the_lease`.

**Cost:** A lost lease shows at the first read instead of at unpickling.
