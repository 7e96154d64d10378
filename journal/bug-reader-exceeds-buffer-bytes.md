# A reader's resident memory exceeds `buffer_bytes`

**Found by:** A model that read the project's docs and measurements.

**Symptom:** In batch searches with repeated blobs, a Python reader with a buffer of 256 MiB grew by 387 MiB with a fast
consumer and 438 MiB with a slow one.

**Cause:** While blobs are kept for reuse, memory moves between blobs and batches, and the allocator keeps freed memory
resident.

**Fix:** None; the bug is open. Calling `madvise` on the buffers that the pool frees gave 380 and 402 MiB (one run
each), so those buffers are not most of the excess. That change was reverted, because its page faults were never timed.

**Tests:** `test_search_with_repeated_blobs_stays_within_buffer_bytes`, an expected failure.

**Cost:** None.
