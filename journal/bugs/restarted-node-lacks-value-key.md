# A node that restarted in a store outage lacked the value key

**Found by** an independent model's tests of store outages.

**Symptom.** After a rolling restart of the search nodes, the first small `update` stopped the table's searches. On a restarted
coordinator, the update itself hung.

**Cause.** A search node copied a key only when a patch needed it, and only from that segment's other holders, which had restarted
too. A coordinator never copied one.

**Fix.** Every read of a key asks the other coordinators and search nodes once the file is 200 ms late or unavailable. Each node
reads the head's key when it opens a table, so a rolling restart passes the key on. This replaces the search nodes' own call.

**Test.** `test_small_update_follows_a_rolling_restart_without_the_store`.

**Cost.** None while the store answers within 200 ms.
