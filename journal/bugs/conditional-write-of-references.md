# The manual's conditional write failed on a reference column

**Found.** An independent model that tested references ran the example, which was refused.

**Cause.** It read the objects' bytes, but the column is written as URIs or records.

**Fix.** The example reads with `references=True`, and the refusal advises that. Accepting bytes would turn a reference
into a copy.

**Tests.** `test_rows_are_written_back_with_their_records`.
