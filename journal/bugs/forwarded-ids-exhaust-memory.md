# Large writes through many nodes killed the table's coordinator

**Found by** a model that fixed the memory of uploads, from reading.

**Symptom.** Each of 16 nodes with 2 GiB received a merge of 8 million IDs, within its own limit. The table's coordinator failed an allocation, and so did the next two.

**Cause.** Only the node that received a write counted its rows.

**Fix.** Before it forwards over 100,000 IDs, a node reserves them on the coordinator, and waits for that. The same merges all commit, and the coordinator peaks at 718 MiB.
Counting in the handler would be too late, because the messages are in memory by then. A write above four times the coordinator's limit goes to the next one, and last to its sender.

**Tests.** `large_writes_of_other_nodes_wait_for_the_memory_of_the_coordinator`, `a_write_that_the_coordinator_cannot_hold_is_executed_by_its_sender`, `a_reservation_without_a_write_expires`.

**Cost.** One round trip for each such write. The reservation of a sender that fails lasts 30 s.
