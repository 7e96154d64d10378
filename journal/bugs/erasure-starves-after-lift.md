# An erasure starved while merges named its lifted ID

**Found by:** An independent model that tested writes.

**Symptom:** With 12 threads that merged the ID, the erasure was `purging` after 60 s.

**Cause:** After the lift, each new patch file had the ID without a row. The purge repeated its search until the head had no such
file.

**Fix:** From the fourth round on, it replaces only the files whose rows all occur in the files of the third round, by their
hashes. Values from before the erasure reach a new file only as such a copy. Searching only the first head's files and the purge's
own replacements was rejected: after a change of the table's coordinator, another erasure's step can copy a file too. The log
cannot tell that copy from a merge in the same version.

**Test:** `test_erasure_of_a_lifted_id_finishes_beside_merges_that_name_it`,
`source_rows_include_every_copy_and_no_file_with_a_new_row`.

**Cost:** 8 bytes for each row of those files, only if a purge reaches its third round. Merges that keep alternating between the
very same files can still prolong it.
