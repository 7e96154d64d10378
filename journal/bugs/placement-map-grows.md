# A partition made the placement map grow without limit

**Found by:** An independent model that tested replicas.

**Symptom:** The map grew from 56 to 404 groups in a minute, and would have reached etcd's limit in 8 hours.

**Cause:** A writer that could not reach one zone added groups without it. The controller, which reached it, moved them into that
zone, so the writer added more.

**Fix:** A group beyond the map's limit is not spread while it is new or gets files. Retiring empty groups would not bound a real
ingest, whose groups keep their files. Deferring all spreading would delay the return of a zone.

**Test:** `test_placement_map_stops_growing_while_a_writer_is_cut_off_from_a_zone`.

**Cost:** Past the limit, that writer's files stay in fewer zones until it pauses or the partition ends, and `status` reports
`under_spread`. A writer that pauses for over 30 s between its writes still adds groups with each. The added groups stay.
