# A restore returned a row that a related table had erased under a copied bar

**Found by:** An independent model's test of the operator's tools.

**Symptom:** ID 7 was barred on Monday and lifted on Tuesday. Monday's backup was restored, and 7 erased there. A restore of Tuesday's backup started an
erasure, and served row 7.

**Cause:** The erasure kept the copied bar with Monday's version, which Tuesday's backup covers.

**Fix:** If the erasure of a related table applies, each bar that it has copied and that the backup lacks is undecided. They are compared one page at a time,
since a table can have tens of millions. Renewing the bar would be exact, and would also cover plain takedowns and imports, but it moves the ID between the
pages of `list_takedowns`, so a concurrent export could miss it.

**Wrong first version:** It skipped the backup's sources, and bars from before a rollback. A second independent test showed both.

**Test:** The three tests `..._needs_a_decision` of `test_related_erasures.py`, among them `test_erasure_of_an_inherited_bar_needs_a_decision`, for a table of the cluster and for a series.

**Cost:** Such a restore reads all copied bars. It also asks if the erasure named other IDs. An import, and a plain takedown, remain as they were.
