# A write of NumPy arrays stopped lease renewals, and aborted the process at exit

**Found by:** An independent model that tested the clients.

**Symptom:** A lease was lost while the source of a write held the GIL. A program whose source raised ended with SIGABRT
in 7 of 30 runs.

**Cause:** The runtime's threads dropped imported batches, and pyarrow takes the GIL to release a NumPy buffer. The
assumption that those threads never take the GIL was wrong. That the abort came from such a thread during finalization
is inferred.

**Fix:** The runtime gets only copies ([reused-buffers.md](reused-buffers.md)), and the calling thread drops the
originals. 30 of 30 runs exited normally.

**Tests:** `test_only_the_calling_thread_frees_the_source`.

**Cost:** That of the copy.
