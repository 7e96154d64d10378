# A worker with a million files answered no round

**Found by:** A model that read the code. A test reproduced it with a debug build on a loaded machine.

**Symptom:** The files never counted as replicated. By reading, the worker would then be replaced as failed.

**Cause:** Each reconciliation lists the worker's directory, within a fixed timeout of 1.5 s.

**Fix:** The timeout grows by 20 µs for each live file of the worker.

**Test:** `worker_with_a_million_files_answers_a_round`. It takes 90 s, so it runs only with `--ignored`.

**Cost:** A hung worker with 100,000 files delays a round by 2 s more.
