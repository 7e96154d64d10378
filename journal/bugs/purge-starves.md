# A purge starved under merges of vectors

**Found by:** An independent model that tested the table core.

**Symptom:** An erasure stayed `purging`, with `CONFLICT` after every 100 rounds.

**Cause:** A job named segments. Merges moved the rows out of them, so the job committed nothing, and was never stale.

**Fix:** From the third round on, a job selects whichever segments reference its packs. A segment that it has not
examined makes it stale, so it gets exclusive admission.

**Test:** `a_purge_ends_while_merges_move_the_rows_of_its_pack`.

**Cost:** Those jobs run one at a time, and each reads all pack lists.

**Wrong guesses:** With equal delays for the purge and the merges, the test passed without the fix. It polls the purge
in steps instead.
