# `backup create` failed after the runbook of lost files

**Found by:** An independent model's test of the operator's tools.

**Symptom:** After `discard-lost`, every backup was `DATA_CORRUPTED` and named `list-lost`, which showed no row. On a quiet table that lasted for good.

**Cause:** A backup needs the files of all retained versions, and the earlier ones still name the lost files. The newest 6 never expire.

**Fix:** If a pass meets a lost file, the next one omits the untagged versions before the latest. The manifest records that version, and a restore replays the log up to it as
its first checkpoint. The history is indexed first, so it is complete. A lost file of the latest or of a tagged version still fails the backup.

| Option | Verdict |
| --- | --- |
| `discard-lost` expires the earlier versions | It would destroy their intact rows, and end the feeds that have not seen the discard. A segment that a search node has rescued needs no discard at all |
| Copy all versions without the lost files | The restored table would be `failing` too |
| **Omit the earlier versions from the backup only** | Chosen |

**Test:** `test_backup_omits_the_retained_versions_with_lost_files`, which fails without the fix.

**Cost:** Such a backup takes one more pass, and also omits intact versions between the loss and the latest. Release 0.3.0 cannot restore it, and reports a missing file.

The same test showed that an import declares an added default vector column as not null. That is left: no row may lack it in either table, and the exported table's field is nullable only for its deleted rows.
