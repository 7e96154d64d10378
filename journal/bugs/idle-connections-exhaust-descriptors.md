# Idle blob connections took all descriptors of a process

**Found by** an independent model's test at scale.

**Symptom.** With 100 workers, the third client of a process failed with "Too many open files".

**Cause.** Each client could keep half of the process's limit, and closed expired connections only in its own next fetch.

**Fix.** All clients share that half, and the oldest connection makes room. A timer closes expired ones, and a lack of descriptors
closes all. A forked child starts with its own set.

**Test.** `test_idle_blob_connections_leave_half_of_the_descriptors`.

**Cost.** The clients of a process share one lock, twice for each transfer.
