# With one etcd host down, damage to another stops the cluster (open)

**Found by** an independent model that tested the fixes of the catalog.

**Symptom.** One of three hosts was down, and a bit flipped in a second member's database. Both remaining members stopped,
and waited for an operator even after the third had returned.

**Cause.** The periodic comparison stops each member whose hash no quorum confirms.

**Why the comparison stays.** Without it, a lost key gives wrong answers without any limit in time, which is worse than an
outage after two faults.

**Not tried.** If the damage breaks a value's checksum, `Database::damaged_keys` could tell the two members apart.

**Test.** `expected_failure_intact_member_keeps_running_beside_a_damaged_and_a_dead_one`.
