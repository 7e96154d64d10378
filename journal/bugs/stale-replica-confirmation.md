# A commit relied on the confirmation of a worker that had since gone offline

**Found by:** A model that reviewed the code; a test then reproduced it.

**Symptom:** A write that waited after its confirmation could be acknowledged with a copy on a dead worker.

**Cause:** A confirmation was valid for a minute from its end, whatever happened to its workers.

**Fix:** It is dated at its start, and is void once a worker that it counted is offline, also while it runs.

**Test:** `confirmation_expires_when_one_of_its_workers_goes_offline`.

**Cost:** None without a fault. A loss that the membership does not show yet still counts against the tolerance.
