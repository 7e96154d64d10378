# Truncating a feed ended a merge with SIGBUS

**Found.** An independent model that tested the command line truncated a CSV file during its merge.

**Cause.** Input files are mapped, and a read beyond a file's new end raises that signal.

**Fix.** A handler names the file and exits with 1, which commits no partial write. Reading instead of mapping would
hold a whole Arrow batch, or a whole JSON document, in memory. A truncation within a page gives zeros instead of a
signal, so the file's size and time are also compared after each batch.

**Tests.** `test_feed_that_is_truncated_during_a_merge_is_an_error`.
