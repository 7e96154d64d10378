# `--wait-replicated` never returned beside a damaged segment

**Found by:** An independent model's test of the fixes of readiness. It was their regression, and was never released.

**Symptom:** After the restart of a search node, one damaged segment of a small table stopped the runbook of a rolling restart, with "is loading its shards".

**Cause:** The node reported each segment that it had not loaded as missing, whatever the cause.

**Fix:** A segment whose last load found no intact copy is not missing. One that failed through an outage still is.

**Test:** `test_wait_for_replicas_returns_beside_a_damaged_segment`.

**Cost:** None.
