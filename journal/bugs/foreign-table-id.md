# A write reached the table of its `table_id`, whatever its name

**Found by:** An independent model that tested the table core.

**Symptom:** A token for one table deleted 990 rows of another by passing that table's ID. Valid writes beside it got
`NOT_FOUND`.

**Cause:** Small writes pinned by ID alone, and the commit queue took its name from whichever write had created it.

**Fix:** A node keeps the name with each open table, and pins without I/O only if both match. A refusal reads or writes
the records of an ID only after the catalog has confirmed its name.

**Test:** `a_write_with_the_id_of_another_table_changes_neither`.
