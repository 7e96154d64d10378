# Cancelled writes accumulated in memory while S3 was silent

**Found by:** An independent model that tested the storage fixes.

**Symptom:** Each cancelled upsert of 24 MiB added 27 MiB for about a minute: 3.9 GiB after 140.

**Cause:** A cancelled write runs to its end, so that it cannot create an object after its deletion. Its caller had returned the
memory reservation.

**Fix:** At most 64 MiB of cancelled S3 writes continue on a node. Others are aborted, and their uploads are recorded as interrupted.
A write to a directory cannot be aborted, so there new writes wait, before they hand over their buffers, while the limit is reached.

**Test:** `large_cancelled_put_frees_its_buffer_and_is_a_blocker`, `hung_directory_keeps_a_bounded_number_of_cancelled_writes`.

**Cost:** Erasures wait for `AWS_TIMEOUT` after an aborted write.

**Limit:** The writes to a hung directory that were in flight when the limit was reached keep their buffers until it answers.
