# A reader's resident memory exceeds `buffer_bytes`

**Found by:** A model that read the project's docs and measurements.

**Symptom:** In batch searches with repeated blobs, a Python reader with a buffer of 256 MiB grew by 387 MiB with a fast
consumer and 438 MiB with a slow one.

**Cause:** While blobs are kept for reuse, memory moves between blobs and batches, and the allocator keeps freed memory
resident.

**Fix:** The pool returns the pages of the buffers that it frees to the kernel. A first attempt gained little, and we
wrongly concluded that those buffers are not the excess: it aligned to 64 KiB, so it discarded nothing of a 64 KiB blob. With
glibc set to unmap every buffer, 14 to 26 MiB remained, which includes the consumer's current batches. So Python gives its
streams `buffer_bytes` less a quarter, or less 48 MiB if that is smaller.

| `buffer_bytes` | Growth before | After (one run each, 3,000 rows of 64 KiB) |
| --- | --- | --- |
| 64 MiB | 93 MiB | 59 MiB |
| 128 MiB | 149 MiB | 107 MiB |
| 256 MiB | 273 MiB | 225 MiB |

**Tests:** `test_search_with_repeated_blobs_stays_within_buffer_bytes`.

**Cost:** A Python result has 208 MiB for its window and kept blobs by default, instead of 256. The last search above had
133,000 page faults instead of 103,000.
