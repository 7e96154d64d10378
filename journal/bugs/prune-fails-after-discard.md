# `backup prune` fails after `discard-lost` (open)

**Found by:** An independent model's test of the backups that omit versions.

**Symptom:** After the runbook of lost files and a restart of the coordinator, `prune --keep N` was `DATA_CORRUPTED`, while `list-lost` was empty. Nothing was
deleted.

**Cause:** A prune keeps the table's live files, and refuses if it cannot list them all. A retained version still names the lost file.

**Fix:** None yet.

**Test:** None yet.

**Cost:** None.
