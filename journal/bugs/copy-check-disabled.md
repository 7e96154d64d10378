# One refused start disabled the check for a copied cluster directory

**Found by:** An independent model that tested the catalog and its deployment.

**Symptom:** A copy was started without `--store` and refused. It then started on the original's store, and deleted the original's
files.

**Cause:** `location.json` held one store and was overwritten before any node had verified the new one.

**Fix:** The file has one line for each store, so a start with another store erases nothing. The file of an earlier release is one
such line.

**Test:** `a_start_with_another_store_does_not_disable_the_check_for_a_copy`.

**Cost and alternatives:** The first idea was to write the file once the nodes are ready. That still admits a copy that has run
once on its own copy of the store, and records nothing if the start is killed.
