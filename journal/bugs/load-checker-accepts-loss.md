# The load checker accepted the loss of exactly the next deletes' rows

**Found by:** A model that reviewed the recorded limits.

**Symptom:** `pinrank-bench` reported no wrong answer if exactly the rows of its next takedowns were missing when a run began.

**Cause:** A run reads from the table which steps earlier runs applied, and a delete's only effect is absent rows. The report also
ignored the initial steps of every output but the first.

**Fix:** Each step with which an output begins must be in the first output's initial state, or be sent by an output of the report.

**Test:** `rows_of_the_next_delete_that_are_lost_between_two_runs_are_caught`.

**What remains:** Such a loss before the first output. The table then equals one on which an earlier run has applied those steps, so
only a record outside it can tell. `missing_rows_of_exactly_the_next_takedown_are_reported` is an expected failure. With the default
kinds of takedown, at most two consecutive steps are deletes. `machine` loads its own table, and refuses this loss.

| Record | Why it was not built |
| --- | --- |
| A local file | The processes of a measurement run on different machines |
| A second table | A reader may start while the writer runs, so each takedown needs a commit before it. That doubles the measured commits |
| The steps' request IDs | The cluster keeps them for an hour, and asking for one applies the write |
