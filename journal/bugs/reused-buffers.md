# A generator that reused its buffer stored wrong vectors

**Found by:** An independent model that tested the clients.

**Symptom:** A generator filled one NumPy array for each item. 10,000 rows were acknowledged, and 9,000 had the vectors
of the last item.

**Cause:** Batches were imported without a copy, and the client read them after the source had advanced: from the replay
buffer, a channel and the HTTP/2 queue. Generators of rows, and of a column's values, were collected by reference too.
An abandoned attempt, or a cancelled asyncio write, could read rows after the caller had them back.

**Fix:** The client never holds Python's memory. `python/src/copy.rs` copies slices of 1 MiB, including the values of
dictionaries and views, which Arrow's own copy shares. A stream's batch is copied before the next is requested. Each
attempt copies large in-memory rows under a lock, and the call takes them away before it returns. A cancelled asyncio
write sets a flag that is checked after each copy. `copy_value` copies the mutable parts of rows.

**Tests:** `python/tests/package/test_buffer_reuse.py`.

**Cost:** One more copy of each written byte. A cancelled asyncio write whose rows had not all been read commits
nothing.

Copying whole batches was rejected, because it doubles the memory of a large table. A copy in Python would miss a
caller's own `RecordBatchReader`.
