# The tests' MinIO server sometimes did not start

**Found by** a model that ran the S3 tests repeatedly on a busy machine.

**How it showed.** 1 of 40 starts failed, because another socket had the server's port.

**Cause.** The Python and Rust harnesses chose a free port and closed it before MinIO bound it.

**Fix.** Both keep the port bound, with `SO_REUSEADDR` and without listening, while the server runs.

**Test.** The product is unchanged, so the suite has no test of its own for this. In a network namespace with 200 ephemeral ports, beside a
thread that kept binding free ones, the Python harness failed 12 of 12 starts before the fix and 0 of 12 after it.

**Cost.** None.

**Wrong guess.** We took a port that was just freed to be unlikely to be assigned again within MinIO's start.
