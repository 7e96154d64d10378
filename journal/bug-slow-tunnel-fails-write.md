# A write through a slow tunnel fails while its bytes flow (open)

**Found by** an independent model that tested the fixes of commits.

**Symptom.** A 5 MB upsert through a proxy of 60 kB/s got `COMMIT_UNKNOWN` after 80 s. The previous build committed it.

**Cause,** by reading. The HTTP/2 ping that detects a dead connection waits behind the rows for longer than `retry_timeout`.

**Why the ping stays.** Without it, a takedown behind a proxy can hang without an error while the photo stays live.

**Not tried.** Counting the bytes that the server has received as progress, or a channel without pings for large writes.

**Test.** `test_write_through_a_slow_tunnel_commits`, an expected failure.
