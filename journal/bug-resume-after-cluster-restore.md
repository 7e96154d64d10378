# A resumed import skipped rows that a restore of the cluster had lost

**Found.** An independent model that tested export, import and upgrades restored a stopped cluster's directory and
repeated an import. It exited with 0, with 11 of 200 rows.

**Cause.** Only `restore_version` was considered. A restored directory keeps its table IDs and its history ID.

**Fix.** Each chunk records its commit ID. At the start and at the end, the import stops if a chunk's version is above
the head or has another commit ID. If the newest chunk's version has expired, the table must have one of its rows. The
records are kept, because they may be true for the cluster of which this one is a copy.

**Tests.** `test_chunks_that_a_restore_of_the_cluster_lost_are_not_skipped`.

**Open.** If other writers pass the lost versions, those expire, and the table has an ID of the newest chunk anyway, the
table is the same as if the chunks had been committed and then overwritten. Stopping whenever versions have expired
would refuse every late resume. `test_lost_chunks_are_not_skipped_if_their_ids_exist_and_their_versions_expired` is
expected to fail. **Cost.** One more request and one more sync for each chunk. A resume also stops if the whole newest
chunk was deleted and its version has expired.
