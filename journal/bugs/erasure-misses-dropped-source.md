# An erasure finished while a dropped source table had the photo

**Found by:** An independent model that tested the operator's tools.

**Symptom:** After a table with damaged bar files was dropped and restored, an erasure in the new table was `finished`, and the
store still had the image. So it was after an export, a drop and an import before the finalization of an upgrade from 0.2.0.

**Cause:** A dropped table keeps all its files until its takedowns are copied. The erasure waited for unfinished restores of
related tables, but not for those files.

**Fix:** Each related table that is dropped and not yet collected is a blocker, with its remedy.

**Test:** `test_erasure_waits_for_the_files_of_a_dropped_source`.

**Cost:** One listing of the table IDs in each attempt of the last stage.
