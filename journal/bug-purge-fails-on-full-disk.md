# The remedy for a full disk needed free space

**Found by** a model that compared the manual's pages.

**Symptom.** The manual recommends `compact --purge` for `disk_full`, but a purge could write no file above 256 KiB there.

**Cause.** No large file of a compaction could use the disk's reserve.

**Fix.** Those of a purge may use half of it, like repair. Background compaction may not, because it would use it up.

**Tests.** `test_purge_runs_on_a_full_disk`.

**Cost and limits.** A purge can delay a repair on a full disk. A single job whose output exceeds half of the reserve still fails.
An independent model that tested the fix showed that a repeat after `gc` need not help: a purge merges all small segments in one job, whatever their blobs take.
The test's case of 60 rows is expected to fail.
