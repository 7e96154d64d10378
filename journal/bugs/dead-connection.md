# A call hung on a connection that had died silently

**Found by:** Two independent models that checked recorded histories.

**Symptom:** A `take_down` took 933 s after a firewall lost its state. Between coordinators, a forwarded write hung
likewise.

**Cause:** Pings use other connections, and TCP keepalive does not run while data is unacknowledged.

**Fix:** Shared connections have a `TCP_USER_TIMEOUT` of 10 s. Flight channels also send HTTP/2 pings, which pass
through proxies.

**Test:** `call_fails_on_a_connection_that_drops_every_packet`,
`write_leaves_a_dead_connection_to_a_responsive_coordinator`. A socket filter drops the packets. No test covers the
HTTP/2 pings.

**Cost:** An action that is not repeated gets `COMMIT_UNKNOWN` if a partition leaves its request unacknowledged for 10
s.

**Wrong guesses:** A short HTTP/2 timeout alone would end calls to a paused coordinator, and writes on a slow link,
where the ping waits behind the rows.
