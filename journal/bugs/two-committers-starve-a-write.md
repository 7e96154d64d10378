# A bulk write never committed after the table's coordinator returned

**Found by:** An independent model that checked recorded histories.

**Symptom:** The write rewrote the table without end, and its copies accumulated on disk.

**Cause:** It stayed on its first node, whose admission does not exclude another node's compactions.

**Fix:** A running write is also sent to a node that becomes the table's coordinator. One whose copies are still being
made unusable at its twelfth attempt fails with `UNAVAILABLE`, which deletes them.

**Test:** `a_stale_update_moves_to_the_coordinator_that_has_returned`,
`an_update_fails_if_an_unreachable_node_keeps_moving_its_rows`.

**Cost:** A long write can be prepared twice when the coordinator changes.
