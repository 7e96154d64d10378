# A late hedge reversed a drain or its cancellation

**Found by:** An independent model that tested the clients.

**Symptom:** Three seconds after both calls had returned, the worker had the state of the first.

**Cause:** Both counted as idempotent, but they do not commute.

**Fix:** Neither is hedged, or repeated after a lost reply.

**Test:** `drains_and_declarations_are_sent_once`.

**Cost:** A lost reply is `COMMIT_UNKNOWN`.
