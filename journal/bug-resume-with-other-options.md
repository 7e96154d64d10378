# A resumed import ignored a changed `--blob-root`

**Found.** An independent model that tested the operator tools interrupted an import, corrected its root, and repeated it.
It exited with 0, and the first rows kept the other root's files.

**Cause.** The progress file recorded no option.

**Fix.** Each chunk records `--blob-from`, the canonical `--blob-root` and `--whitespace keep`. A resume with others is refused.

**Tests.** `test_resume_with_options_that_give_other_values_is_refused`, `test_resume_accepts_another_path_to_the_same_blob_root`.

**Cost.** A root that has moved must be moved back, or needs `--restart`.

**Open.** The chunks of an earlier release record no options. Comparing a stored blob with its file is no safe substitute: they also differ
after an update of the row or of the file, and a false refusal forces `--restart`, which undoes later deletes and updates.
