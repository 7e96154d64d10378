# The page's status misreported failures

**Found by** an independent model that used the page in Chromium.

**Symptom.** A network error stayed after its end, an unreadable state had a green dot, a failed listing looked like
no leases, and a revoked token looked like a failed node.

**Cause.** Errors went to the list of nodes, which a later reply did not always replace, or were discarded.

**Fix.** Each reply replaces the whole panel. An error appears in the list that it concerns, and a refused token signs
out.

**Test.** `test_status_shows_each_failure_only_while_it_lasts`.

**Cost.** None.
