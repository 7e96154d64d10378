# A resumed import ignored a changed `--blob-root`

This concerns the local progress file of 0.2.0. [Progress in the catalog](../import-progress.md) replaced it, and the tests of its formats.

**Found.** An independent model that tested the operator tools interrupted an import, corrected its root, and repeated it.
It exited with 0, and the first rows kept the other root's files.

**Cause.** The progress file recorded no option.

**Fix.** Each chunk records `--blob-from`, the canonical `--blob-root` and `--whitespace keep`. A resume with others is refused.

**Tests.** `test_resume_with_options_that_give_other_values_is_refused`, `test_resume_accepts_another_path_to_the_same_blob_root`.

**Cost.** A root that has moved must be moved back, or needs `--restart`.

**Earlier releases.** Their chunks record no options, so the newest one is read again and [compared with the table](resume-after-cluster-restore.md):
`test_chunks_of_format_1_are_not_resumed_with_another_blob_root`. We first rejected that, because a row also differs after an update. But the
chunk's own version has no later update, and in the latest one equal row suffices: `test_chunk_of_format_1_is_resumed_after_writes_to_some_of_its_rows`.
A file of that chunk that has changed must be put back.

**Open.** If one of that chunk's files is unreadable, its blobs are not compared, because the files of committed rows may be removed.
