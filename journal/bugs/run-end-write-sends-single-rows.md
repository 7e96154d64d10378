# A write of a run-end encoded column sent one row in each message

**Found by:** An independent model that tested the fixes of the clients.

**Symptom:** 100,000 rows took 6 to 8 s instead of 0.25 s.

**Cause:** Any slice was measured as all of the column's values, so above 1 MiB each slice had one row.

**Fix:** Each row is measured by the value of its run, as for a dictionary.

**Tests:** `run_end_encoded_rows_are_measured_by_their_values`,
`test_slices_of_a_run_end_encoded_column_keep_their_values`.

**Cost:** None.
