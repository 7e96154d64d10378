# An expired token's blob URLs and leases worked after a restart

**Found by** an independent model that tested the interfaces.

**Symptom.** 13 s after its expiry a token was refused, but its blob URL and its lease still worked.

**Cause.** The token's remaining time was converted to the cluster clock, which stops while the cluster is down.

**Fix.** Blob URLs and holds also carry the token's expiry by the wall clock.

**Test.** `test_blob_urls_and_leases_end_with_a_token_that_expired_during_downtime`.

**Cost.** A hold has a new variant, which earlier builds cannot decode. Blob URLs from before the upgrade are refused.

**Rejected.** Releasing expired tokens' leases periodically needs no new variant, but the catalog does not list
tokens that were derived from the secret file.
