# A restored `catalog.db` was merged with a stale write-ahead log

**Found by:** An independent model that tested the catalog and its deployment.

**Symptom:** After a crash, a backup was copied over `catalog.db`. The cluster started healthy and served a row that had been
taken down.

**Cause:** SQLite applies `catalog.db-wal` to whichever file has that name. The log supplied the current witness record, and the
backup the old head.

**Fix:** Every transaction writes the [checksum of the whole state](damaged-catalog-key.md), so a mixture does not match it.
SQLite's checkpoint on close stays off until the file is verified; otherwise the refusal itself would merge the log into the
backup. The migration keeps a checksum that it finds, so a backup of version 1 with a log of version 2 is refused too.

**Test:** `backup_with_a_later_write_ahead_log_is_refused_and_stays_intact`.

**Cost and alternatives:** `integrity_check` alone passes a mixture of valid pages. If an earlier release wrote both the file and
the log, neither has the checksum, and only that check applies.
