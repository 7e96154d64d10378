# Large request records stopped all expiry

**Found by:** An independent model that checked recorded histories.

**Symptom:** After 700 merges with 50,000 absent IDs each, the round timed out.

**Cause:** It read 2,048 records of up to 1 MB in one call.

**Fix:** It lists keys, in smaller pages after a failure, and reads 16 records at a time in revision order. It skips
those stored after an unexpired one.

**Test:** `request_ids_expire_without_a_read_of_the_newest_records`.

**Wrong guesses:** Deleting everything below the revision of an expired record would need no reads, but a paused node
can store an old time late.
