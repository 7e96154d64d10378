# A node that was drained while paused never blocked an erasure again

**Found by:** An independent model that tested the operator's tools.

**Symptom:** The node resumed, its drain was cancelled, and a later erasure finished while its search files had the row.

**Cause:** The drain deleted the record of its disk cache, which only a start wrote.

**Fix:** The node watches its record, and restores it with a request for a sweep. Cancelling the drain of an offline
worker marks it again.

**Test:** `running_node_restores_the_cache_record_that_a_declaration_has_deleted`.

**Cost:** One watch of one key on each node with a disk cache.
