# A disk refused inserts while the state was not failing

**Found by:** A model that compared the manual's causes with the code. A test then reproduced it.

**Symptom:** A 10 MiB photo was refused as `OVERLOADED` by a disk with 8 MiB left, and `status` named no full disk.

**Cause:** A disk counted as full only below 64 MiB, or a twentieth of its used space. A file can be larger than both.

**Fix:** A disk or directory store is also full while the largest upload of new rows that it refused in the last 5 minutes would not fit.
That size is the refused file's plus that of the upload's other files on the disk. The existing rule then makes the state `failing` if too
few workers remain.

**Test:** `test_refused_insert_is_failing_until_it_fits`, `test_refused_insert_of_several_packs_is_reported`.

**Cost:** A worker scans its list of files at each refusal. The cause can last 5 minutes although the write went to other workers.

**Wrong guess:** The first fix recorded only the refused file, which fits once the upload's earlier files are deleted. An independent model
that tested storage found that.
