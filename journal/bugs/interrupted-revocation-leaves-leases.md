# An interrupted revocation left the token's leases

**Found by** an independent model's test of earlier leads.

**Symptom.** A coordinator was killed during `revoke_token`. All 2,000 leases remained, and blocked an erasure.

**Cause.** Only the call released them, one at a time.

**Fix.** The nodes that expire leases also release those of revoked tokens, when they take that duty and 2 s after each
revocation. Sixteen are released at a time.

**Test.** `test_revocation_without_its_call_ends_the_leases_of_the_token`.

**Cost.** One more watch on those nodes, and one listing of the leases for each revocation.
