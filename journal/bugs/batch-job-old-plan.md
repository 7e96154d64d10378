# The batch job example could not resume a plan of release 0.1.0

**Found by:** The model that made the example refuse a resume with other arguments.

**Symptom:** After an upgrade, an interrupted job failed with `ValueError: not enough values to unpack`.

**Cause:** That change added the search's arguments to the plan file.

**Fix:** A plan without them is resumed without the comparison. A job that the old release began on its own cluster gave
the exact IDs after the upgrade.

**Tests:** `test_batch_job_resumes_a_plan_of_release_0_1_0`.

**Cost:** None.
