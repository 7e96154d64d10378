# The page said healthy while its node was paused

**Found by** an independent model that used the page in Chromium.

**Symptom.** "The cluster is healthy" stayed for over 2 minutes.

**Cause.** Each poll, after 10 s, aborted the previous one before its timeout of 15 s, and aborts were ignored.

**Fix.** A poll is skipped while one is pending. A tab that becomes visible polls at once.

**Test.** `test_silent_node_is_not_shown_as_healthy`.

**Cost.** None.
