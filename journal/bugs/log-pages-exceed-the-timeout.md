# After takedowns of long IDs, a restart left the table unreadable

**Found by:** An independent model's test of the fix that keeps small takedowns in the catalog. It was that fix's regression, and was never released.

**Symptom:** After 500 takedowns of 1,024 IDs of 256 bytes, six nodes restarted with 1 Gbit/s to etcd. Every call failed with `no reply within 2s`, for as long
as it was watched.

**Cause:** Those log entries are now inline, so a page of 256 had 67 MB. The retries asked for the same page, and kept the link full. The history's unindexed
records were read in pages of up to 1,024.

**Fix:** Both are read 48 at a time, at one revision, which restores the earlier limit of 16 MiB for a reply. Halving a page after a timeout would have cost
seconds for each page.

**Test:** `no_read_of_the_log_exceeds_16_mib_of_the_longest_takedowns`.

**Cost:** Six calls instead of one for 256 records, and one more for each step of the indexer. Not timed.
