# An empty file stopped a join or its resume

**Found by** an independent model that tested the import's and the Python package's fixes.

**Symptom.** Matrices of 10 and 10 rows beside files of 0, 5 and 15 were refused. An earlier release's import with an empty
matrix could not be resumed.

**Cause.** The fix for gaps that an empty shard hid omitted empty files. The file counts then agreed by coincidence, and the
fingerprint of the join changed.

**Fix.** Sides with different file counts that both count from one origin without a gap need only equal totals. Accepting all
equal totals would hide gaps again. Matrices that are in order are left unchanged.

**Tests.** `test_differently_divided_sides_may_have_an_empty_file`, `test_fingerprint_of_a_join_covers_an_empty_matrix_as_in_earlier_releases`.

**Cost.** None.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
