# The export of a tag lost a row to a lifted takedown

**Found by:** An independent model's test of the operator's tools.

**Symptom:** A row was taken down, copied to a staging table as a bar, and lifted. The import of a later export of an earlier tag barred it again.

**Cause:** An export has the current takedowns, but claimed to cover only its rows' version, or its last remaining takedown.

**Fix:** It records the table's latest version from before the listing.

**Test:** `test_export_of_a_tag_covers_the_takedowns_that_were_lifted_since`.

**Cost:** One field in the export's metadata, which earlier releases ignore.
