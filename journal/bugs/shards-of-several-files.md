# Partitioned metadata got the vectors of other partitions

**Found by** an independent model that tested the import's and the Python package's fixes.

**Symptom.** `category=news/part-*.parquet` got the vectors of `news_archive_emb.npy`. A percent-encoded key, as of `Ústí`, had
the same effect. `emb_{0,2}.npy` were joined with the directories `shard={0,1}`.

**Cause.** Names were compared only if both sides had equally many files, and were not decoded.

**Fix.** Several files of either side can pair with one of the other. If that changes the order, each group's row counts must
agree. Directories with the row counts of the other side's shards are checked for gaps. Names are percent-decoded.

**Tests.** `test_shards_of_several_files_are_joined_by_name`, `test_reordered_shards_of_several_files_must_have_equal_row_counts`,
`test_gap_in_directories_of_several_files_is_refused`.

**Cost.** An unfinished import whose matrices are reordered needs `--restart`.

A shard's files need no directory of their own, because they are [grouped by their prefixes](partition-keys-not-paired.md):
`test_gap_in_shards_of_several_files_is_refused`.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
