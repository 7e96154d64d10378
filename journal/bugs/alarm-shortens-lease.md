# etcd's alarm NOSPACE counted toward a lease's TTL

**Found by** an independent model that did a photo archive's work.

**Symptom.** etcd refused writes for 35 s, so renewals failed. A lease of 30 s was lost 3 s after the alarm ended.

**Cause.** The expiry task detected outages by a read, which the alarm allows.

**Fix.** That read is now of the cluster clock's key, which is written every 2 s. Once it has not changed for 8 s, all
the time since its last change is an outage.

**Test.** `refusal_of_writes_does_not_count_toward_the_ttl`.

**Cost.** None: it is the same number of reads. An alarm of under 8 s still counts, but no lease ends during it or
in the 3 s after it.

**Rejected.** Listing the alarms at each check goes through etcd's log four times a second. A threshold under 8 s
would extend every lease whenever the node that stores the time dies.
