# An earlier write-ahead log overwrote a current `catalog.db`

**Found by:** An independent model that tested the operator's tools.

**Symptom:** A stopped cluster's directory was copied over an earlier copy of the running cluster. The start was refused as a
rollback, but had by then removed the later commits from `catalog.db`.

**Cause:** The first copy's `catalog.db-wal` remained. Its pages formed a whole earlier state, which passed
[the checksum](stale-write-ahead-log.md), and SQLite then copied them into the file.

**Fix:** The server first reads the revision of the file alone, and refuses a log that lowers it. Both files stay unchanged.

**Test:** `file_with_an_earlier_write_ahead_log_is_refused_and_stays_intact`.

**Cost and alternatives:** One more read at the start. The server does not delete the log itself, because it may belong to another
history that the operator wants.
