# A resumed import skipped rows that a restore of the cluster had lost

This concerns the local progress file of 0.2.0. [Progress in the catalog](../import-progress.md) replaced it, and the tests of its formats.

**Found.** An independent model that tested export, import and upgrades restored a stopped cluster's directory and
repeated an import. It exited with 0, with 11 of 200 rows.

**Cause.** Only `restore_version` was considered. A restored directory keeps its table IDs and its history ID.

**Fix.** The cluster [keeps the request record of each chunk](expired-chunk-repeat.md) until the import has finished.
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

Other writes may have stored that chunk's IDs, so its values are compared too. In its own version no row may differ. In the latest, one
must be equal: `test_lost_chunks_of_format_1_are_not_skipped_if_their_versions_were_reused`. Chunks of 0.1.0, which have no version, were
not checked at all: `test_lost_chunks_without_recorded_versions_are_not_skipped`. This costs one read of a chunk, and a `--restart` if
all its rows were updated or deleted and its version is unavailable.

**Open.** If that version is unavailable and the table has one of the chunk's rows with equal values, the loss is missed. The table and the
progress file then equal those after later updates and deletes of the other rows, so no fix is possible. Refusing every such resume would force
`--restart`, which undoes later deletes. `test_lost_chunks_of_format_1_are_not_skipped_if_an_equal_row_was_written` is expected to fail.
A retained version that has only equal rows, but not all, is accepted too, because the others may have been barred.
