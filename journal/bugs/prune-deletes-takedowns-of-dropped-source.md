# `prune --keep 0` of a renamed successor deleted takedowns that its source's backups needed

**Found by:** An independent model's test of the fixes for related tables.

**Symptom:** A table was dropped, and restored under another name. After `prune --keep 0` of that name and the loss of the site, a restore of the first table
had a row that its successor had taken down.

**Cause:** The refusal covered only the sources of other clusters.

**Fix:** It also covers a source that this cluster has dropped. A source that exists makes the table a drill, whose takedowns may go.

**Wrong first version:** It took the drop from the source's series, which shows it up to 3 s later. The test hid that by forcing the feed. It now asks the catalog.

**Test:** `test_prune_keeps_the_takedowns_that_a_dropped_source_needs`.

**Cost:** The dropped table's backups must be pruned first.
