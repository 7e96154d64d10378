# A read by `result.version` answered from a re-created table

**Found by:** An independent model that tested the clients.

**Symptom:** The second page of a search came from another table.

**Cause:** Only writes sent the table ID that such a version carries.

**Fix:** Python sends it with every read, `pin`, `describe` and `create_tag`. Rust has `Table::with_table_id`.

**Test:** `test_version_of_a_dropped_table_selects_nothing_in_its_successor`.

**Elsewhere:** The pages of `list_takedowns` could come from two tables. Their token names the table's ID:
`test_next_page_does_not_come_from_a_recreated_table`.
