# `prune --erased` left an erased image in the backup of a dropped table

**Found by:** An independent model's test of the operator's tools.

**Symptom:** It exited with 0 beside an unmarked backup with the image: the source's last backup if that followed its successor's first, that of an earlier
import of the same export, or one whose second restore repeated an erasure of the first.

**Cause:** A successor recorded once which of its source's backups it concerns, so that a drill marks no later backup of production. Only a table's own sources
counted, whereas a restore relates tables by any common source. And a copied erasure was left to the table that had made it, which may have no series.

**Fix:** A dropped table erases nothing itself, so each erasure of a related table in its cluster marks all its backups, unless the dropped table's rows came
from that table afterwards. A copied erasure marks the backups of a source if its origin includes a table that the source does not know.

**Wrong first version:** It looked for the drop in the backup's own series, which never ends if a rollback has replaced it.

**Test:** `test_erasure_marks_the_last_backup_of_the_dropped_source`, `test_erasure_marks_the_backup_of_an_earlier_import` and
`test_erasure_that_a_restore_repeats_marks_the_backup`.

**Cost:** A dropped table's backups are marked even if it had erased the same rows itself.
