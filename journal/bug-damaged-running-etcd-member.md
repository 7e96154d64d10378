# Damage to a running etcd member, or to the only member, was not detected

**Found by:** A model that reviewed the recorded limits. The first test below then reproduced it.

**Symptom:** A member whose database was damaged while it ran kept serving until some member restarted. A single member started
with a damaged key.

**Cause:** Databases were compared only at a start, and only with each other.

**Fix:** Each supervisor compares the members' hashes every 10 s, or after 50 times the duration of its last comparison. It stops
its member if two comparisons in a row differ and no quorum shares its hash; the member then rejoins with a copy. A single member
verifies the checksum of each current record before it starts, and that each deletion follows a record of its key.

**Test:** `a_member_whose_database_is_damaged_while_it_runs_is_replaced`, `the_only_member_does_not_start_with_a_damaged_key`.

**Cost and alternatives:** Each comparison reads every database. If only two members answer and differ, they stop until the third
returns. Until the next comparison, a lost key still looks like an absent one: `key_that_one_member_has_lost_is_read_from_another`
is an expected failure. Reading each key from two members would not close that either, because each member evaluates a
transaction's compares by itself and only one replies.
