# Writes without an effect left a version or a restore record

**Found by:** Two independent models, which tested the table core and checked recorded histories.

**Symptom:** Each takedown of barred IDs created a version. A restore of the latest version was listed as the origin of
the next one.

**Cause:** A takedown always appended its IDs, and a restore always wrote its key.

**Fix:** A takedown that matches no row looks its IDs up in the bars. It waits at most 100 ms for the bar file, and
otherwise appends them, because it must commit without a worker. A restore writes its key only with a log entry. An
update to equal values still creates a version, because comparing them would add a read to every update.

**Test:** `a_takedown_of_barred_ids_creates_no_version`, `a_restore_that_changes_nothing_is_not_listed`.
