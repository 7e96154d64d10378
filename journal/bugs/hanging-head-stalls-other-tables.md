# One table's hanging metadata kept a node from following the others

**Found by:** An independent model that tested the leads of a design review.

**Symptom:** While S3 did not answer for one table's large log entry, a restarted search node owned 1 of another table's 10
segments.

**Cause:** The heads were loaded one after another, and again after each failure, by the task that also publishes all new
versions.

**Fix:** Up to 16 loads run beside the publication, and a failed one is queued last.

**Test:** `hanging_load_of_one_head_delays_no_other`.

**Cost:** A search node's readiness still waits for the first attempt of each table, which is up to 2 minutes for a silent S3. A
timeout would call a node ready that is still loading a large checkpoint.
