# The manual's nginx settings ended slow calls, and one error disabled the proxy

**Found by** an independent model's test of clients and connectors.

**Symptom.** A consumer that paused for two minutes lost its snapshot. A paused upload and an HTTP action were cut after 60 s. An
error with 1,800 bytes outside ASCII made nginx mark every coordinator as down for 10 s.

**Cause.** The settings left `send_timeout`, `client_body_timeout`, `proxy_read_timeout` and `max_fails` at their defaults. A
message was limited to 2,000 bytes before percent-encoding, and nginx's buffer has 4 KiB.

**Fix.** The manual sets them, with a timeout of days only for actions. The client itself now abandons a short action after 10
minutes, as nginx did. A message has at most 3,000 bytes after its encoding.

**Test.** `python/tests/http_api/test_proxy.py` runs the printed settings over defaults of 1 s.

**Cost.** With `max_fails=0`, each call that nginx passes to a host that is powered off first waits 2 s.
