# A restore replaced photos with the text of their records

**Found.** An independent model that tested export, import and upgrades imported an ordinary export over the restore of
one made with `--copy-objects`. The blobs became JSON.

**Cause.** An export's column roles were read only for a new table.

**Fix.** `import` and `merge` compare each export's reference columns with the table's and the options', before they
create or write anything. Another metric or ID column is legitimate, because columns are matched by name.

**Tests.** `test_records_of_references_never_replace_blobs`.
