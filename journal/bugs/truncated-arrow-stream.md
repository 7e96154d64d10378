# A truncated Arrow stream was imported as complete

**Found.** An independent model that tested export, import and upgrades cut a stream after a batch whose last bytes
equal the end-of-stream marker.

**Cause.** The marker was recognized by the file's last eight bytes alone.

**Fix.** The stream is decoded without those bytes, so a batch that includes them is incomplete.

**Tests.** `test_truncated_stream_whose_last_batch_ends_like_the_marker_is_refused`.
