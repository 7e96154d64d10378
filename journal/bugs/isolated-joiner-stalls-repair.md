# A joiner that reached no other worker was never replaced

**Found by:** An independent model that tested replicas.

**Symptom:** Eight files had two of three copies after 120 s.

**Cause:** A joiner was replaced only if it was leaving or full.

**Fix:** A worker reports the files for which it has reached no copy. If a member has reported one throughout the replacement
delay, another worker takes the move, unless that one has been blocked too. The former joiner is marked and keeps its copies, like
a full one. A timeout on progress was rejected, because it would cancel the copies of large files at a low `--repair-rate` again
and again.

**Test:** `test_new_worker_that_reaches_no_other_is_replaced_in_a_repair`,
`blocked_joiner_is_replaced_only_by_a_worker_that_is_not_isolated`.

**Cost:** Such a repair takes one more replacement delay. A worker of 0.3.0 reports nothing, and is not replaced. `status` names the worker.
