# An update to equal values created a version

**Found by** an independent model that tested tables.

**Symptom.** Repeating an update or a feed used up a retention by versions.

**Cause.** Neither read the values that it replaced.

**Fix.** They compare their first row, and the others only if that is equal. The result holds while the rows keep their addresses and patches; otherwise, or if the
read fails, the values are stored. Comparing again instead would let other writes delay a small update without bound.

**Tests.** `commits/updates.rs`.

**Cost and limits.** One more round trip to a search node for each update and merge, of at most 250 ms for a small one. Two tests that counted reads allow exactly that one.

**Open.** While no search node can serve the row, the update cannot both skip the version and wait for nothing. With the only search node paused, or restarted while the only worker
was paused, updates of recently written rows took 260 ms, and deletes 5 to 20 ms. With only the worker paused, both took about 20 ms. An upsert compares nothing, because it must repair damaged rows.
`an_update_of_an_unloaded_row_waits_for_no_load`, `an_update_of_equal_values_in_an_unloaded_row_creates_no_version` and `an_upsert_of_equal_rows_creates_no_version` are expected to fail.
