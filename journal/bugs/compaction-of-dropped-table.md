# `compact` of a dropped table reported corruption

**Found by** an independent model that tested the cluster under load.

**Symptom.** A drop during `compact` gave `DATA_CORRUPTED` instead of `NOT_FOUND`.

**Cause.** A pin does not protect the files of a dropped table, and the search for sparse packs returned its read error.

**Fix.** After such an error, the head is read again.

**Tests.** `a_purge_of_a_table_that_is_dropped_meanwhile_reports_the_drop`.

**Cost and limits.** None.
