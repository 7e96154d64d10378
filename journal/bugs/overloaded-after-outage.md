# Ordinary searches were refused after a restart of everything

**Found by:** The audit, and an independent model that ran a photo archive.

**Symptom:** A quarter of the searches failed with `OVERLOADED`.

**Cause:** The searches that had waited arrived together, and two refusals ended each.

**Fix:** For 30 s after a read has found every coordinator unavailable, the client retries refused reads with its usual
backoff. That includes new reads, which compete with the backlog.

**Test:** `overloaded_read_is_retried_only_after_an_outage`.

**Cost:** A real overload in that period is reported only after `retry_timeout`.
