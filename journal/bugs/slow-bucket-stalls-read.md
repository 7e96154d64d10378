# A bucket with a low total rate failed a read before its first row

**Found by:** An independent model that tested the clients.

**Symptom:** At 300 KB/s, a search of 300 referenced photos failed after 60 s without a row.

**Cause:** All transfers shared the link, and a worker replies only after all downloads of a request.

**Fix:** After a quarter of the progress timeout without progress, a stream cancels all transfers but those of its first
missing blob. Each reply then allows one more.

**Tests:** `stalled_stream_cancels_the_transfers_that_compete_with_its_first_blob`.

**Cost:** The cancelled downloads are repeated. The search above took 512 s, and the bucket sent 154 MB for its 60 MB.
