# An older version got no substitute, and its reads held up a drain

**Found by** two independent models' tests of 0.3.0.

**Symptom.** After an upsert of all rows, the only owner of a leased version's shards was killed. The latest version answered after 2 s, and the leased one failed for 60 s or more.
A drain did not end while a job searched such a version every 5 s.

**Cause.** The controller knew only the shards with rows in a latest version. Any other shard stayed with a dead owner, and with a drained one for as long as that held a segment, which each search renewed.

**Fix.** Every shard without a live owner gets a substitute. One without rows loads nothing until a request does, so the controller need not know which versions are read, and retained
versions without a lease are covered too. A former member keeps no shard without rows.

The substitutes take equal runs of those shards. The index modulo the number of nodes was rejected, because commits put segments at multiples of powers of two.

**Tests.** `test_leased_version_gets_a_substitute_search_node`, `test_drain_finishes_while_a_leased_version_is_searched`, and `every_shard_has_a_live_holder_although_the_latest_versions_have_no_rows_in_it`.

**Cost.** The assignment has up to 1,024 more moves while owners are down. After a drain, the first read of an older version waits for its loads.
