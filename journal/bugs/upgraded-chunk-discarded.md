# The resume of an import of 0.1.0 discarded a committed chunk

This concerns the local progress file of 0.2.0. [Progress in the catalog](../import-progress.md) replaced it, and the tests of its formats.

**Found.** An independent model that tested the operator tools killed a .npy import, upgraded, and resumed. The resume asked
for `--first-id`, and then revived deleted rows. No release had this bug.

**Cause.** An empty write with the chunk's request ID tests whether it has committed, and its success was taken as "no". A
request record of 0.1.0 has no fingerprint, so it acknowledges any repeat.

**Fix.** An acknowledgment with rows shows that the chunk has committed.

**Test.** `unconfirmed_chunks_with_request_records_of_format_1_are_not_applied_twice`.
