# A rolling restart extended a lease past its TTL and its maximum age

**Found by** an independent model that checked recorded histories.

**Symptom.** With a TTL and a maximum age of 40 s, a reader still read a taken-down row through its lease after 50 s.

**Cause.** Only the timer and renewals enforced the deadline, and a new expiry task gives each timer up to 60 s more.

**Fix.** Every use of a lease compares its deadline. A node that finds it passed releases the lease before it answers,
so that a node whose clock lags cannot accept it afterwards. The nodes that measure TTLs store each timer's remaining
time, and a node that takes over continues from that.

**Test.** `restart_does_not_extend_a_lease_past_its_maximum_age` and `restart_does_not_extend_a_lease_past_its_ttl`.

**Cost.** While a timer runs, up to three coordinators each make a catalog write of at most 15 kB every 2 s. Beyond the
1,024 timers that expire first, the 60 s remain.

**Wrong guess.** I meant to lower the tolerance to the clocks' skew. But the clock also runs through short outages, and
while workers run without a coordinator, when nobody can renew. A smaller tolerance would lose leases in a staggered
restart of the cluster.
