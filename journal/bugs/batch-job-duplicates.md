# The example job wrote duplicates after a kill and a rerun

**Found by:** An independent model that tested the clients.

**Symptom:** After SIGTERM to the main process and the same command again, the output had 18,488 rows instead of 12,000.

**Cause:** The workers outlived their parent, and nothing excluded a second writer, whose files began at other rows. By
reading, a rerun with other arguments also continued the old plan, and the directory was never synced.

**Fix:** A run locks its output directory, and its forked workers inherit the lock and exit with their parent. The plan
records the search, and another is refused. The directory is synced after the plan is written and before it is removed.
A lock for each partition was rejected, because two new runs could still write two plans.

**Tests:** `test_batch_job_resumes_after_only_its_main_process_was_killed`.

**Cost:** The example cannot resume a plan of its previous version.
