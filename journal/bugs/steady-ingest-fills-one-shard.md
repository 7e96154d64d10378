# Steady ingest put a whole table in one shard

**Found by** an independent model that tested searches.

**How it showed.** Upserts of 12,000 rows were refused for good at a third of a group's capacity, with two of its three nodes empty.

**Cause.** A shard stayed open until its segments that were not full had 131,072 rows. A merge into a full segment of 90,000 reset that count.

**Fix.** A shard closes when all its live rows exceed the emptiest shard's by 131,072, or by less for wide rows. An absolute limit
would close every shard at 134 million rows. A merge across shards avoids a closed shard too. An oversized shard of an existing
table stays, but grows no more, and a node that gets none of a write's rows refuses it only above its whole budget.

**Tests.** `full_segments_count_toward_closing_a_shard`, `compaction_adds_no_rows_to_a_closed_shard` and
`node_with_an_oversized_shard_does_not_refuse_writes_to_other_nodes`.
