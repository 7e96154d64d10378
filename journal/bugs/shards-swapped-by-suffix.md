# Complete shards were swapped if one key was a prefix of another

**Found by** an independent model that tested the operator's tools.

**Symptom.** `news.parquet` got the vectors of `news_archive_emb.npy`, and the reverse.

**Cause.** Each side was sorted by its whole names, so the text after the key decided the order. The
[comparison of keys](shards-with-text-keys.md) took `news` for an abbreviation of `news_archive`.

**Fix.** If the keys pair all shards one to one, the matrices take the order of the other files. A key that both sides have
is no abbreviation. A refusal alone would have stopped a complete, consistently named input.

**Test.** `test_shards_that_sort_differently_are_joined_by_name`.

**Cost.** Such names also override the order of the arguments, with a message. An unfinished import of them needs `--restart`.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
