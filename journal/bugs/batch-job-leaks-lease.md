# The batch job example left a lease after an invalid `--where`

**Found by** an independent model that followed the manual as a new adopter.

**Symptom.** A lease of an hour remained without a plan file, and an erasure waited for it.

**Cause.** The job keeps its lease after a failure so that it can resume, also when it had failed before it had a plan.

**Fix.** It releases the lease unless the plan was written.

**Test.** `test_batch_job_without_a_plan_leaves_no_lease`.

**Cost.** None.
