# An outage of the catalog counted toward a lease's TTL after a restart

**Found by** three independent models, which tested the catalog, the tables and recorded histories.

**Symptom.** After an outage of 85 s and a coordinator's restart, a lease of 95 s ended after 71 s of service.

**Cause.** A new expiry task computes a timer's age from the cluster clock, which ran through the outage.

**Fix.** The clock excludes outages ([the same cause](clock-jumps-after-outage.md)), and the task reads it from the
catalog when it starts.

**Test.** `outage_does_not_count_toward_the_ttl_after_a_restart`.

**Cost.** None beyond the clock's. Outages under 8 s still count after a restart, against a tolerance of 60 s.
