# A rewrite built segments of several gigabytes

**Found by** an independent model that tested the interfaces and limits.

**Symptom.** After 40 bulk updates, each of one text column to 480 bytes, a delete triggered a rewrite that took the node past
3,500 MiB, at every start.

**Cause.** Outputs were planned from the mean row of each source segment as it was written. That omits patches, and a constant's patch
file is tiny. It also underestimates an update that selects a segment's largest rows.

**Fix.** A rewrite reads [bounded slices](patch-compaction-memory.md), and ends an output when their measured size reaches
192 MiB. Adding the patches' sizes to the estimate would have left the second case.

No step can cut a row, so a row is limited to 192 MiB without its blobs. Input and schemas are checked before conversion, and a
copied row when a write adds 1 MiB or more to it.

Parquet's reader and writer have the same kind of growth: several bytes of levels for each list item, even for a boolean. They get
batches of about 4 million items.

**Tests.** `rewrite_counts_the_constants_of_patches`, `update_of_only_the_largest_rows_is_cut_by_their_size`,
`row_above_the_size_limit_is_refused`, `lists_of_booleans_are_decoded_in_bounded_memory`.

**Cost.** A rewrite reads one slice at a time instead of four, and reads the slice that ends an output twice. The effect on its speed
was not measured.
