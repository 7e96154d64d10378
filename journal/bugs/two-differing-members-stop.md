# With one etcd host down, damage to another stopped the cluster

**Found by** an independent model that tested the fixes of the catalog.

**Symptom.** One of three hosts was down, and a bit flipped in a second member's database. Both remaining members stopped,
and waited for an operator even after the third had returned.

**Cause.** The periodic comparison stopped each member whose hash no quorum confirmed, although a recovery needs every host.
The recovery then could not choose between two databases that differed in a record that the third lacked.

**Fix.** Without a quorum for any hash, members stop only once the remaining hosts offer their logs, or once their revisions have
diverged. Meanwhile, nodes refuse [the replies on which they differ](damaged-running-etcd-member.md). In a recovery, a database
that has a record with a wrong checksum, and differs from one that has none, counts as a lost disk.

**Test.** `etcd_serves_with_a_damaged_and_a_dead_member_and_recovers_when_that_returns`.

**Cost and alternatives.** `Database::damaged_keys` was the first guess for the tie-break. It covers only each key's newest record,
while the hashes cover the history too. Damage that breaks no checksum still waits for an operator once the third host is back.
