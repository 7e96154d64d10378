# The upload of a revoked token stayed open

**Found by** an independent model that checked histories. 45 s after `revoke_token`, a `DoPut` stream still stored rows, and
blocked the erasure of a row in another table.

**Cause.** The token was checked only before the first batch and after the last.

**Fix.** The upload's input fails within a second of the node learning that the token has ended, also while the client is idle.
Aborting the whole write instead could report `UNAUTHENTICATED` for a commit.

**Test.** `test_idle_upload_fails_when_its_token_is_revoked`.
