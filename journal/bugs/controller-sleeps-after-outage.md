# After an outage, the storage controller slept for minutes

**Found by:** An independent model that tested recorded histories, operations and replicas, three times.

**Symptom:** `status` stayed `table_unreadable` for 238 s after a bucket had returned, and a dead worker was not replaced 98 s
after a partition. With 400 tables and 10 ms to etcd, `status --wait-replicated` did not return in 70 s.

**Cause:** The pause between rounds was four times the duration of a listing, including its waits. Those were 5 s (workers) or 40
s (S3) for each table with an unread pack list, because tables were listed one after another.

**Fix:** The pause follows the time that the listing's future spends in its polls, plus the update of the index. Changed tables
are listed 16 at a time. A cap alone would have let a cluster with millions of files use a whole core, and ignoring only the
listings with an unreadable file would have left the case of 400 tables. The pause after a reported file's verification had the
same mistake, and is capped at 10 s.

**Test:** `test_storage_controller_resumes_as_soon_as_an_outage_has_ended`, `listing_overlaps_the_round_trips_of_changed_tables`.

**Cost:** A new controller has up to 16 tables' reads in flight. A round still waits for its unreadable files: about 5 s, or 40 s
with S3, for each 16 such tables.
