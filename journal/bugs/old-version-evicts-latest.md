# A batch on an old version made searches of the latest one fail

**Found by** an independent model that tested the photo archive's work, and by the fault test
`restored_columns_are_read_correctly_from_local_files`, which failed now and then on a busy machine.

**How it showed.** On a node with room for one version, a pinned batch and `compact --purge` caused 674 segment loads and 60
`OVERLOADED` errors in 25 s. In the fault test, a segment of 441 bytes "did not fit" in 1.9 MB.

**Cause.** A scan needed all its segments at once. It evicted owned segments for them, and failed if those in use filled the budget.
By reading, the fault test met the second rule: maintenance briefly holds every loaded segment, and so makes all of them "in use".

**Fix.** No load evicts an owned segment. A request takes the segments that fit, and the others one at a time in a single slot
above the budget, for which requests queue without holding anything. The node merges the hits of those groups. An owned segment
revokes the memory of unowned ones that are always in use. A segment whose index is final counts with its real size, not its estimate.
A table up to twice the budget is searched in the same way, so tables that other bugs had pushed past it work again.

**Tests.** `searches_of_old_versions_succeed_and_evict_no_owned_segment`, `table_above_the_budget_is_searched_exactly` and
`owned_segment_revokes_the_memory_of_unowned_ones_that_are_in_use`. The first case now has 8 loads and no error.

**Cost.** Searches that need the slot share no pass, and load their segments again each time.

**Wrong guess:** that the slot alone sufficed. The case still had 158 loads, because the estimate of 161 bytes a row kept out segments
that took 104. A segment now stays when it leaves the slot, if its real size fits.
