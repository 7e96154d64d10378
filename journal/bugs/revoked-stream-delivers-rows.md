# A stream delivered its buffered rows after a revocation

**Found by** an independent model that checked histories. A Python stream delivered 598 more rows, and only then
`UNAUTHENTICATED`.

**Cause.** Only `LEASE_LOST` and `DEADLINE_EXCEEDED` took precedence over buffered rows. A revoked token's heartbeat gets
`UNAUTHENTICATED`.

**Fix.** That error takes precedence too.

**Test.** `test_revocation_takes_precedence_over_buffered_rows`.
