# An expired result gave raw errors

**Found by** an independent model that used the page in Chromium.

**Symptom.** After 6 minutes, "Show more" showed `LEASE_LOST` on every click, and "Open" showed JSON.

**Cause.** The page kept using a page token and blob URLs that last 5 minutes.

**Fix.** An expired result advises a new search. "Open" reads the blob's URL from the latest version.

**Test.** `test_expired_result_advises_a_new_search` and `test_blob_is_opened_from_the_latest_version`.

**Cost.** One more request for "Open".
