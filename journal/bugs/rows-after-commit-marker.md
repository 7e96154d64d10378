# Half of a stream committed without an error

**Found by** an independent model that tested the interfaces.

**Symptom.** A client put the commit marker on every batch and paused for 1.5 s. Two of four rows were committed.

**Cause.** One second of silence after a marker was taken for the end of the stream, for clients that read the
acknowledgment before they close their side.

**Fix.** A stream commits only when the client closes it. One that is still open 20 s after its marker fails with
`DEADLINE_EXCEEDED`, whose message names the remedy.

**Test.** `python/tests/flight/test_commit_marker.py`.

**Cost.** A client must call `done_writing` before it reads the acknowledgment, as the manual's example always did.

**Rejected.** Committing first and answering a late message with `COMMIT_UNKNOWN` keeps such clients working, but
still commits half of a stream.
