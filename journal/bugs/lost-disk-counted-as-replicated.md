# The copies of an emptied disk were counted

**Found by:** An independent model that tested storage.

**Symptom:** `--wait-replicated` returned while 35 of 42 files had one copy.

**Cause:** A worker answered from its inventory in memory, and scrubbing found one missing file at a time.

**Fix:** Each reconciliation verifies the directory's identity and lists it.

**Test:** `removed_files_are_not_counted_without_scrubbing`, `unmounted_disk_takes_no_file_and_confirms_no_deletion`.

**Cost:** One directory listing for each reconciliation request; not measured.
