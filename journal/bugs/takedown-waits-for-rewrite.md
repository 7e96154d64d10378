# `take_down` waited for the rewrite of a bulk update

**Found by:** An independent model that checked recorded histories.

**Symptom:** Takedowns waited for seconds, and the update wrote five times the table.

**Cause:** An exclusive write released its permit between attempts. A compaction then made its copies unusable, and it
rewrote them while it also excluded small updates, `take_down` among them.

**Fix:** The write keeps its permit until it commits. Only a restore excludes `take_down`.

**Test:** `no_compaction_commits_once_an_update_has_exclusive_admission`.

**Cost:** Upserts and compactions also wait for the later attempts of that write.
