# A change feed's values were outside its reservation

**Found by** an independent model's tests.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a vector column that was added later, messages had 199 to 528 MiB | A batch was sized without the nulls of the columns that its version lacks | Batches are cut by the bytes of their nulls, which are allocated only when the consumer is ready | `test_feed_with_an_added_column_has_messages_of_at_most_4_mib` |
| Nine stalled feeds kept another token's scans `OVERLOADED` | The read of the values had its own reservation, which nothing marked as stalled | That read grows the feed's reservation | `test_stalled_feeds_leave_memory_to_other_tokens` |
| A consumer could not pass a referenced object that was replaced along with its row | The old record's `DATA_CORRUPTED` was passed on, which no consumer answers with a new copy | It is `SNAPSHOT_EXPIRED` if the feed has a reference column and an unread row of the group has moved or gone | `test_feed_expires_at_an_object_once_its_row_has_changed` |
| An HTTP page of one row with a blob of 65 MiB advised a lower `page_row_count` | The limit of a page applied to one row too | It applies to pages of several rows | `test_http_feed_passes_a_large_blob` |

**Cost.** A feed keeps the memory of its largest read until it ends. Real damage in a feed with a reference column can be reported as `SNAPSHOT_EXPIRED`, with the original message; the new copy then shows it.
A JSON row reserves six times its blob.
