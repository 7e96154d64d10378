# A long list of booleans takes 100 times its size (partly open)

**Found by** a model that fixed the hash of refused input, from reading.

**Symptom.** An upsert of one row with 200 million booleans, 25 MB, took a node to 2.4 GB. Eight at once killed it.

**Cause.** The fingerprint kept an 8-byte hash for each item. Parquet's writer and reader also take about 10 bytes for each, for at least a whole row.

**Fix.** List items are hashed in slices of 65,536. Parquet's part is open: its Arrow interface does not divide a row, and a limit on items would refuse rows that earlier releases stored.

**Tests.** `test_long_lists_of_booleans_are_hashed_in_little_memory`. `test_long_list_of_booleans_is_stored_in_little_memory` is expected to fail.
