# A flipped bit in a key of `catalog.db` was not detected

**Found by:** An independent model that tested the catalog and its deployment.

**Symptom:** With a damaged `heads/photos`, the cluster started healthy and deleted the table's files. With a damaged revocation,
the token worked again.

**Cause:** Only clients verified checksums, of the entries that they read. A key that has left its prefix is never read.

**Fix:** Format version 2 stores a sum of the hashes of all rows, updated in each transaction. The server verifies it and runs
SQLite's `integrity_check`, which covers the index, before it listens. A file of version 1 is verified by its values' checksums
and migrated.

**Test:** `flipped_bit_in_a_key_or_its_index_is_refused_in_both_format_versions`, `changed_or_missing_row_is_refused`.

**Cost and alternatives:** Earlier releases refuse a migrated file, and any damage stops the whole cluster from starting. The
server keeps a hash and a second copy of each key in memory. Rereading the replaced row instead would add a damaged row's hash to
the sum for good.
