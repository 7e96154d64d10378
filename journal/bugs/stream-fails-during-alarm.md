# A stream failed at its end while etcd refused writes

**Found by** a model's reasoning about [lease expiry](../lease-expiry.md), and reproduced by an independent model. During the alarm
`NOSPACE`, a stream delivered all its rows and failed with `UNAVAILABLE` 60 s later.

**Cause.** A heartbeat, and the confirmation after the last row, renewed the lease, which is a write.

**Fix.** If a renewal fails for a retryable reason or takes over 1 s, the heartbeat reads the lease instead. That read is
linearizable, so it still proves that the snapshot is protected. No lease expires while writes are refused.

**Test.** `stream_finishes_while_the_catalog_refuses_writes`.
