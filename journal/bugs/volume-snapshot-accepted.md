# A volume snapshot without the last writes was accepted

**Found by:** The model that fixed [the start on a copy](copied-store-accepted.md), as a limit of that fix.

**Symptom:** A snapshot from the last 5 s of writes was restored at the store's own path. Nodes started, and reads of those rows failed.

**Cause:** A snapshot has the fingerprint of the store, and a write is acknowledged before its generation is recorded.

**Fix:** With each generation, the catalog records which uploads were closed before it, and the end of an upload starts a generation.
A coordinator that no running coordinator confirms looks up the live files of all other uploads before it joins. It skips packs: the
segment that references a pack is written after it, so a snapshot that lacks the pack lacks that too. The commit path is unchanged.

**Test:** `test_volume_snapshot_from_just_before_the_last_write_is_refused`, `test_volume_snapshot_with_a_partial_file_is_refused`.

**Cost:** That coordinator reads each table's retained log, and sends one `HEAD` for each uncovered file. A generation takes one more
catalog read. The loss of an uncovered segment looks like such a snapshot, so the operator must accept it before the cluster starts.
`versioned_bucket_loses_the_versions_of_dead_files_only` and `test_a_table_whose_files_are_lost_is_failing` therefore wait for the
coverage before they delete live files.

**Rejected,** by reasoning: A generation in every commit, which adds three fsyncs or several S3 requests and a catalog write to its latency.
Checking on every node, because 1,000 workers would each read all logs.
