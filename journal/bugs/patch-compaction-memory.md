# Patch compaction exhausted every node's memory

**Found by** an independent model that tested the interfaces and limits.

**Symptom.** A table of 160 MB got a second embedding of 4,096 components, 70 one-row updates of it, and one bulk update of another
column. Its coordinator passed 5,000 MiB without any request, again after each restart, and then the next coordinator did.

**Cause.** The compacted patch has every patched column for every patched row, and was read in one call. A null of a fixed-size type
has its full width, so that was 4 GB, and sorting copied it.

**Fix.** `SliceReader` reads stored rows in slices of at most 16 MiB. The row source measures a slice before it gathers it, and the
reader retries with a quarter of the rows. Patch compaction gives up at 64 MiB, and the segment is then rewritten. So is a segment
whose patch files outweigh a full segment, because its rewrite must hold them all. The comparison with `base_version` and the
evaluation of a filter on patched rows read through the same reader. Nothing stored changes, so an affected table recovers when its
nodes are upgraded.

One patch for each set of columns would avoid the rewrite, but a list could then stay above its limit and be compacted forever.

**Tests.** `patches_whose_union_is_large_are_compacted_by_a_rewrite`, `conditional_write_compares_every_slice_of_large_rows`.

**Cost.** The rewritten segments hold the nulls at their full width, in the search nodes' memory or local files.
