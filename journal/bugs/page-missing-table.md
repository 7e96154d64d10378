# A link to a missing table was a dead end

**Found by** an independent model that used the page in Chromium.

**Symptom.** Every control repeated the error, although the menu showed a valid table.

**Cause.** The menu selected its first entry without changing the view, so choosing that entry was no change.

**Fix.** The menu shows the missing name, and the error says to choose another.

**Test.** `test_link_to_a_missing_table_leaves_a_way_to_the_others`.

**Cost.** None. Switching by itself was rejected, because a link's photo ID would then open another table's photo.
