# A collection that overlapped a drop lost the table's takedowns

**Found by** an independent model that dropped and created a table under load. A warning blamed "a node of an earlier release" in a cluster that never had one.

**Symptom.** `table list-dropped` showed no IDs and a gap, so the dropped table's takedowns could not be applied to its earlier exports. It happened to 1 of 94 tables
with only background collections, and to 7 of 66 beside a loop of `collect_garbage`.

**Cause.** A drop sets the floor above all versions and deletes the leases. A collection that was already running read that state in its next step, and deleted the
checkpoints and the log. Only the collector of dropped tables copied the bars first.

**Fix.** Every other collection ends with `NOT_FOUND` once it sees the drop.

**Tests.** `collection_that_overlaps_the_drop_keeps_the_bars`.

**Cost and limits.** None.
