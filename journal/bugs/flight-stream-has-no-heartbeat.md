# An open Flight stream noticed neither a paused coordinator nor a revocation

**Found by** an independent model's test of clients and connectors.

**Symptom.** A change feed waited 31 s for a paused coordinator. A `flight://` result delivered 1,499 buffered rows and succeeded,
4 s after its token was revoked.

**Cause.** After its schema, a stream only waited for messages.

**Fix.** It watches its coordinator's pings while it waits, and confirms its lease or its token each second. A result of one batch
is exempt, as with `grpc://` URLs. A broken stream is reopened after a backoff.

**Test.** `test_feed_leaves_a_paused_coordinator` and `test_flight_stream_drops_its_buffered_rows`.

**Cost.** One small call a second for each stream that is open for longer. The end of a lease that the server holds for the read
is still reported only after the buffered rows.
