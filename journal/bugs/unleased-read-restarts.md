# A read without a lease started again although a replica had its blobs

**Found by** running the test suite on a busy machine.
`read_without_a_lease_starts_again_with_one_only_if_a_blob_is_unavailable` counted one reopen instead of none.

**Cause.** A hedge excludes the late replica from a blob's job, although its transfer continues. If a healthy worker
was silent for 40 ms and the other replicas then failed, the job had no replica left and was deferred. The read took a
deferred job for a missing blob, and started again with a lease. The result was right, but late.

**Fix.** A deferred blob counts as failed only once no transfer is running.

**Test.** `read_without_a_lease_waits_for_a_late_replica_whose_hedges_fail` makes the healthy worker late. The
original test is unchanged.

**Cost.** If one replica is paused and all others lack the blob, the read starts again after 2 s instead of 40 ms.
