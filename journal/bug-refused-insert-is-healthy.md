# A disk refused inserts while the state was not failing

**Found by:** A model that compared the manual's causes with the code. A test then reproduced it.

**Symptom:** A 10 MiB photo was refused as `OVERLOADED` by a disk with 8 MiB left, and `status` named no full disk.

**Cause:** A disk counted as full only below 64 MiB, or a twentieth of its used space. A file can be larger than both.

**Fix:** A disk or directory store is also full while the last file of new rows that it refused would not fit, for at most 5 minutes.
The existing rule then makes the state `failing` if too few workers remain.

**Test:** `test_refused_insert_is_failing_until_it_fits`.

**Limit:** A write whose files fit one by one, but not together, is reported only until its files are deleted. An independent model that
tested storage reproduced this, and `test_refused_insert_of_several_packs_is_reported` is its expected failure. Adding the upload's earlier
files to the recorded length was not tried.
