# The remedy for a full disk needed free space

**Found by** a model that compared the manual's pages.

**Symptom.** The manual recommends `compact --purge` for `disk_full`, but a purge could write no file above 256 KiB there.

**Cause.** No large file of a compaction could use the disk's reserve.

**Fix.** Those of a purge may use half of it, like repair. Background compaction may not, because it would use it up.

An independent model that tested that fix showed that it was not enough: a purge merges all small segments in one job, whatever their
blobs take. So after `OVERLOADED`, a purge or an erasure continues without merges. It moves the packs with the fewest live bytes first, in
jobs that double while they fit and halve when they do not, and then rewrites one segment at a time. It collects garbage before each repeat.

**Tests.** `test_purge_runs_on_a_full_disk`, `test_purge_of_many_packs_frees_a_full_disk`.

**Cost and limits.** A purge can delay a repair on a full disk, and there it may copy a segment many times. It takes those steps only
[if their sources can be collected](failed-purge-uses-up-reserve.md). It still fails if one pack's live blobs and its segments exceed half of the reserve.
The first test's case of 60 rows is expected to fail: its one pack has 5.3 MB of live blobs, and the whole disk has under 4.7 MB free.
