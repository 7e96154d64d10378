# A rolling restart extended a lease past its maximum age

**Found by** an independent model that checked recorded histories.

**Symptom.** With a TTL and a maximum age of 40 s, a reader still read a taken-down row through its lease after 50 s.

**Cause.** Only the timer and renewals enforced the deadline, and a new expiry task gives each timer up to 60 s more.

**Fix.** Every use of a lease compares its deadline. A node that finds it passed releases the lease before it answers,
so that a node whose clock lags cannot accept it afterwards.

**Test.** `restart_does_not_extend_a_lease_past_its_maximum_age`.

**Cost.** No I/O before the deadline.

**Still open.** An unrenewed lease can outlive its TTL by up to 60 s after such a restart
(`restart_does_not_extend_a_lease_past_its_ttl`, an expected failure). I meant to lower the tolerance to the clocks'
skew. But the clock also runs through short outages, and while workers run without a coordinator, when nobody can
renew. A smaller tolerance would lose leases in a staggered restart of the cluster, which is worse. A fix needs a
stored count of the time in which renewals were possible.
