# Two tests asserted states that depend on timing

**Found by:** A model that ran the Python tests four times on a loaded machine.

| Test | Failures | Cause | Fix |
| --- | --- | --- | --- |
| `test_a_table_whose_files_are_lost_is_failing` | 2 | `table_unreadable` is the only cause just until the controller's next round has verified the file | It requires the lasting state, which also has `store_corruption` |
| `test_bad_request_is_refused_and_leaves_no_lease` | 1 | A refused read releases its lease after the reply | It waits for the release, for less than the lease's TTL |

**Cost:** None; the system was right in both.
