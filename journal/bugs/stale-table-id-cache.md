# A write to a re-created table was acknowledged and not applied

**Found by:** An independent model that tested the table core.

**Symptom:** A job with fixed request IDs got the acknowledgments of the dropped table.

**Cause:** Coordinators cached the ID of each name. Fencing the `NOT_FOUND` of a stale ID found the old request record.

**Fix:** The cache and the second routing are deleted, and the error of a dropped table is never fenced. The queue reads
a write's own record before it reports a drop, because a lost reply may hide its commit.

**Test:** `a_recreated_table_applies_a_write_with_a_request_id_of_the_dropped_table`,
`a_write_that_commits_before_a_drop_is_acknowledged_after_a_lost_reply`.

**Cost:** One catalog read for a write without a `table_id`. `a_takedown_costs_one_lookup_and_one_transaction` counts
both cases.
