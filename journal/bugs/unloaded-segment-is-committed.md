# A write committed a segment that no search node could read

**Found by** an independent model's test of store outages.

**Symptom.** If the store failed between an upsert's or a compaction's upload and its load, the write committed after 40 s, and
the table's searches failed until the store returned.

**Cause.** A preload ignored every failure but a lack of space, on the assumption that searches can load the segment later.

**Fix.** If no replica has loaded a segment, and a node that still answers has failed with `UNAVAILABLE`, so does the write. A
silent node stops no write, as before. Patch files are still not awaited, because their update may be a takedown.

**Test.** `test_upsert_is_refused_if_the_store_fails_before_its_load`.

**Cost.** Such a write must be repeated. The first version also refused writes while the owner was disconnected, which failed
`test_search_node_without_the_store_gets_a_substitute`: the substitute serves those rows.
