# After an upgrade, a restore brought an erased row back

**Found by:** An independent model that tested backups and upgrades.

**Symptom:** An erasure of the earlier release finished with its row live, after a lift and a restore.

**Cause:** Log format 2 has no erasure marks.

**Fix:** On a table without marks, a restore consults the unfinished erasures. It is refused if it precedes one and the
bars show a lift, or have a file, which hides lifts. The first marked erasure stores that limit in the marks.

**Test:** `no_restore_brings_back_the_row_of_an_unmarked_erasure`.

**Cost:** Such a restore can be refused although no lift followed the erasure.

**Wrong guesses:** Marking at the next lift would miss a lift from before the upgrade.
