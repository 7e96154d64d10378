# A panic ended all maintenance of its table

**Found by:** An independent model that read the design.

**Symptom:** None was seen. After an injected panic in the indexing of the history, the table was never compacted or collected
again.

**Cause:** A table's seven tasks were joined in one, whose end nothing noticed.

**Fix:** Each is restarted by itself after a panic, with a delay that doubles from 2 s to 5 minutes.

**Test:** `table_is_collected_after_a_panic_of_its_history_indexing`.

**Cost:** None.

An abort cannot be caught, and still moves the task to the next coordinator. A record of the tasks that were running at a crash, with a delay that grows to an hour, was
designed and not built. It cannot tell the task that has aborted from a long compaction beside it, or from a crash for another reason, so it would pause the collection of busy tables
in any crash loop.
