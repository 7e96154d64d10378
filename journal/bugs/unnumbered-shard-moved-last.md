# An unnumbered first shard was joined last

**Found by** an independent model that tested the import.

**How it showed.** `emb.npy`, `emb_1.npy` and `emb_2.npy` beside `batch={1,2,3}/part-*` gave every row another row's vector.
The pairing of partitions by name had caused it.

**Cause.** The key `1_part_0` did not count as an index, so the empty key of `emb.npy` took the unmatched directory.

**Fix.** A key that begins with an index counts as one.

**Test.** `test_unnumbered_first_shard_stays_first_beside_numbered_directories`.

**Cost.** Such keys are joined in the order of the files.

**Wrong guess.** We had tried an unnumbered shard only beside single files.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
