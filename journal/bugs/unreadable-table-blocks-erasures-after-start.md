# After a restart, an unreadable table blocked the erasures of all tables

**Found by:** The model that wrote [the search for newer files](newer-files-under-restored-store.md), by reading. An independent model
that tested storage reproduced it.

**Symptom:** A cluster with a store was restarted with one unreadable pack list. Another table's erasure stayed `deleting`.

**Cause:** Each start records a pending deletion, and only a sweep with a complete listing of the live files removed it.

**Fix:** The start also records the uploads that the store's generation covers, all of which precede a restored backup. With an incomplete
listing, the controller looks in the store, its versions and the workers' caches for unlisted files of any other upload. If there is none, it
removes the pending deletion. It deletes nothing.

**Test:** `test_unreadable_table_does_not_block_the_erasures_of_another`; another test
showed that a real restore still blocked. [Table tags](../unreadable-metadata.md#table-tags) have since lifted that, and the limit below, for new files.

**Cost:** One catalog key. While the search is inconclusive, it lists the store at most once in 30 maintenance intervals.

**Limit:** Erasures still wait for a repair or a drop if the unreadable file references another upload's packs from the last 5 s of writes
before the stop, which look like newer files, or if a damaged catalog key fails the whole listing. The packs of its own upload at first blocked too,
although its presence in the catalog shows that this history committed them.
`test_unreadable_last_write_does_not_block_the_erasures_of_another_table` has both kinds of pack.

**Rejected:** Recording the deletion only if the store has a file above the catalog's revision. A start advances the revision, so it would miss
the first writes after a backup.

## A late S3 worker, or a restarted search node

**Found by:** An independent model that tested that fix.

**Cause:** The search marks the workers that do not answer, and a node that starts with local files records a pending deletion. Neither ended
without a complete listing, because an unlisted cached file may be dead.

**Fix:** A cache needs no proof. Once listings have been incomplete for 10 maintenance intervals, a marked S3 worker evicts all its unlisted files.
If only packs can be missing from the listing, the other caches evict theirs too.

**Test:** `late_s3_worker_is_no_blocker_although_a_pack_list_is_unreadable`, `restarted_cache_is_swept_although_a_pack_list_is_unreadable`.

**Cost:** Those nodes download the packs and the referenced objects behind the unreadable file again.

**Open:** An unreadable checkpoint or log entry hides segments, which a search node may be serving and may be unable to load again. Evicting them
could turn a blocked erasure into an outage, so it still blocks: `restarted_cache_is_no_blocker_although_a_checkpoint_is_unreadable` is expected
to fail. Without a store, a marked worker's files are durable copies, and cannot be evicted either.
