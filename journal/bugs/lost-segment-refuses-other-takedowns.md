# A lost segment refused the takedowns of intact rows

**Found by** an independent model's test of earlier leads.

**Symptom.** `take_down` and `get` of an ID outside every lost `id_range` failed with `DATA_CORRUPTED`.

**Cause.** A lookup names whole shards, so that search nodes use one index for all segments, and a node fails a part if any
segment of it is lost.

**Fix.** After that error, the lookup is repeated without the segments whose range lacks the IDs. Always excluding them would add
work for each segment to every takedown.

**Test.** `test_lost_segment_refuses_only_the_ids_in_its_range`.

**Cost.** A second round trip, only while a segment is lost.
