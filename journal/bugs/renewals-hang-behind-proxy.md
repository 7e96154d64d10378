# Behind nginx, a paused coordinator ended live leases

**Found by** an independent model's test of clients and connectors.

**Symptom.** With one of two upstreams paused, a lease with a TTL of 10 s expired after 27 s.

**Cause.** Every second renewal hung, without a timeout, and none was sent while five were pending.

**Fix.** A renewal is abandoned after one TTL, and pending ones limit no other. That alone would lose a lease with a chance of
about 1 in 16 in each TTL if other traffic shuffles the upstreams. So with `flight` URLs a late renewal is sent three more times
before the next is due.

**Test.** `test_lease_is_renewed_beside_a_paused_coordinator`.

**Cost.** Up to four times as many renewals while they are slow.
