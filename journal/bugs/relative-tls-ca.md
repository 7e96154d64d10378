# A relative `tls_ca` failed in another working directory

**Found by:** An independent model that tested the clients.

**Symptom:** An unpickled client raised `INVALID_ARGUMENT` after `chdir`.

**Cause:** Each reconnection reads the path again.

**Fix:** `connect` makes it absolute.

**Tests:** The TLS test of `python/tests/flight/test_security.py`.

**Cost:** Other machines need the file at the same absolute path.
