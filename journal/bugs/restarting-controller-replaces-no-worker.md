# A restarting coordinator kept a dead worker from being replaced

**Found by:** An independent model that tested replicas.

**Symptom:** With `--replace-after-seconds 15`, nothing was rebuilt in 108 s.

**Cause:** The times since which workers were offline or failing were in one controller's memory, and a restarted coordinator
takes the role back at once.

**Fix:** The controller stores the durations in `cluster/worker-outages`, and the next one continues from a record that is under
60 s old. Start times in the placement map were rejected: after an orderly shutdown, the first coordinator would replace every
worker that starts a second later. Tracking on every coordinator would not help a cluster with one. The counts before the fence of
an upload are still in memory.

**Test:** `test_dead_worker_is_replaced_while_a_coordinator_keeps_restarting`.

**Cost:** One catalog read for each term, and a write every 10 s while a worker is down. Skewed wall clocks can shift a
replacement by up to 60 s.
