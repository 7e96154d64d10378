# After a restart, an unreadable table blocked the erasures of all tables

**Found by:** The model that wrote [the search for newer files](bug-newer-files-under-restored-store.md), by reading. An independent model
that tested storage reproduced it.

**Symptom:** A cluster with a store was restarted with one unreadable pack list. Another table's erasure stayed `deleting`.

**Cause:** Each start records a pending deletion, and only a sweep with a complete listing of the live files removed it.

**Fix:** The start also records the uploads that the store's generation covers, all of which precede a restored backup. With an incomplete
listing, the controller looks in the store, its versions and the workers' caches for unlisted files of any other upload. If there is none, it
removes the pending deletion. It deletes nothing.

**Test:** `test_unreadable_table_does_not_block_the_erasures_of_another`; `test_erasure_waits_for_newer_files_behind_an_unreadable_table`
shows that a real restore still blocks.

**Cost:** One catalog key. While the search is inconclusive, it lists the store at most once in 30 maintenance intervals.

**Limit:** Erasures still wait for a repair or a drop if the unreadable file references packs from the last 5 s of writes before the stop,
which look like newer files, or if a damaged catalog key fails the whole listing.

**Rejected:** Recording the deletion only if the store has a file above the catalog's revision. A start advances the revision, so it would miss
the first writes after a backup.
