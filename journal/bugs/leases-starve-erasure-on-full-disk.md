# On a full disk, steady readers kept an erasure from finishing

**Found by:** An independent model that tested erasure. [An earlier fix](failed-purge-uses-up-reserve.md) caused it.

**Symptom:** With overlapping short leases of the newest version, an erasure stayed `purging` with `OVERLOADED`.

**Cause:** Each small job of a purge was refused while the table had any lease.

**Fix:** An erasure's job is refused only for a tag, or for a lease of a version before the takedown. After each job, the erasure waits
for the leases that hold its sources, names them as its blockers, and collects the other replaced files. So a lease keeps the sources of only
one job. That wait can be long, so the table's earlier erasures now continue beside a purge.

**Test:** `test_erasure_finishes_beside_overlapping_leases`. `test_erasure_beside_a_long_lease_leaves_the_reserve_to_another` guards the
earlier fix.

**Cost:** Each job takes as long as the leases that overlap it, and later erasures of the table wait without a blocker of their own. A long
lease that begins after the takedown keeps one job's copies in the reserve, and those of one more pack whenever a fault restarts the purge.
`compact --purge` is still refused beside any lease.

**Rejected:** Refusing a job while a lease is older than the last removal of a segment, without a wait. Each attempt would then commit one job
and start over, so steady deletes or background merges would starve it.
