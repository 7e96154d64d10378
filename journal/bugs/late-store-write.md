# A cancelled PUT outlived its tombstone and an erasure

**Found by:** An independent model that tested storage.

**Symptom:** With a store that took 1 s for each PUT, the pack of a failed upsert was in the bucket after `finished`.

**Cause:** A dropped upload deleted its files without waiting for their writes.

**Fix:** A write to the store runs to its end, and the upload stays open until then. An attempt without an answer, even
of a call that then succeeds, and every upload of a dead writer, get a record that blocks erasures for `AWS_TIMEOUT` and
then starts a sweep.

**Test:** `put_of_a_dropped_upload_is_a_blocker_until_its_object_is_deleted`,
`unanswered_attempt_of_a_successful_put_is_a_blocker`.

**Cost:** A cancelled write keeps its buffer until its PUT ends. Each record costs a listing of the bucket.
