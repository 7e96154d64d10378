# A change feed resumed in another commit, and could not resume from a commit ID

**Found by:** An independent model's test of the clients.

**Symptom:** After a rollback, an open feed delivered 521 rows of the lost commit, skipped 521 of the new one, and ended with a valid cursor. A feed from a
read's `version` failed with `from_commit_id requires from_version` when its coordinator stopped after the first page.

**Cause:** Commit IDs were added to the feed's request, but not to the client's resume, which rewrites that request. It bound `to_version` by number alone, and
replaced `from_version` by the cursor while it kept `from_commit_id`.

**Fix:** The resume sends the commit ID of the feed's schema, and drops both fields of the start together. The schema has that ID also for a version that has
expired, from the history.

**Test:** `test_open_feed_does_not_resume_in_another_commit_of_its_version`, and `test_feed_continues_after_its_coordinator_is_killed` with a commit ID. The
second passed without the fix until it read past a cursor before the first kill.

**Cost:** One lookup in the history when a feed of IDs starts.
