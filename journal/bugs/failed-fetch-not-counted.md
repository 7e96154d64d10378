# Failed blob fetches were in no metric

**Found by:** An independent model that tested reference columns.

**Symptom:** Reads failed during a bucket's outage, while `pinrank_request_seconds` showed only successes.

**Cause:** That metric ends at a read's first block. Clients fetch blobs from the workers, which counted every reply alike.

**Fix:** `pinrank_fetch_failed_requests_total` counts the replies with an error. The client may still succeed on another replica.

**Test:** `test_failed_fetch_is_counted`.
