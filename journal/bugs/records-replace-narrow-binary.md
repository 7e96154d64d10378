# Reference records replaced the photos of a narrow binary column

**Found by** an independent model that tested the fixes of the clients.

**Symptom.** In a table without `blob_columns`, every kind of write stored the records' JSON in place of the photos.

**Cause.** [The check](upserted-records-replace-blobs.md) covered only blob columns.

**Fix.** It covers every binary column that is not a reference column, and `update`.

**Test.** `test_records_are_refused_by_a_narrow_binary_column`.

**Cost.** A record as the value of a binary column needs a merge or an upsert with `pinrank.records=false`.
