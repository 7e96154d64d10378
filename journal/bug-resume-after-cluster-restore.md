# A resumed import skipped rows that a restore of the cluster had lost

**Found.** An independent model that tested export, import and upgrades restored a stopped cluster's directory and
repeated an import. It exited with 0, with 11 of 200 rows.

**Cause.** Only `restore_version` was considered. A restored directory keeps its table IDs and its history ID.

**Fix.** The cluster [keeps the request record of each chunk](bug-expired-chunk-repeat.md) until the import has finished.
The chunk's transaction writes it, so a copy has both or neither. At its start and at its end, the import stops if a
committed chunk has no record. The progress file is kept, because it may be true for the cluster of which this one is a copy.

I first compared commit IDs, which expire with their versions, and then looked for a row of the newest chunk. That
accepted other writers' rows, and refused a resume after the chunk was deleted. Comparing values cannot tell a loss from
a later update either.

**Tests.** `test_chunks_that_a_restore_of_the_cluster_lost_are_not_skipped`,
`test_lost_chunks_are_not_skipped_if_their_ids_exist_and_their_versions_expired`,
`test_deleted_chunks_whose_versions_have_expired_are_skipped`.

**Cost.** Each check takes one catalog read for every 16 chunks.

**Earlier releases.** Their chunks have neither a record nor a commit ID. They are refused if their version is above the head,
or if the newest one's version has none of its rows; the latest version is read if that one has expired. I first trusted every
retained version, although other writes reuse its number: `test_lost_chunks_of_format_1_are_not_skipped_if_their_versions_are_retained`.
If all rows of that chunk are barred, the resume can need `--restart`.

**Open.** If other writes have stored such a chunk's IDs, its loss is missed. Once the version has expired, the table and the progress
file equal those after a later overwrite, so no fix is possible. Refusing every such resume would force `--restart`, which undoes later
deletes. `test_lost_chunks_of_format_1_are_not_skipped_if_their_versions_were_reused` is expected to fail.
So is its case with a retained version. That one could be decided by comparing the chunk's values with those of the version, which is not implemented.
