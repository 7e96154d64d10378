# A merge of 3 MB exhausted a node's memory

**Found by** an independent model that tested the interfaces and limits.

**Symptom.** A JSON merge that set a second embedding to null in 140,000 rows took a node past 4 GiB in 2 s.

**Cause.** All rows were converted at once, and each null took 16 KiB. Arrow batches were also converted whole, with their
dictionaries, untyped nulls and omitted columns. One batch became one patch file, and was cut into segments by its mean row.

**Fix.** `decoded_size` computes what JSON values and Arrow rows will take in their columns' types, without converting them. JSON rows
are converted in batches of 1 MiB, and Arrow batches in slices of 4 MiB.

An update of 3 KB can set a list of wide nulls that takes 150 MiB, and 30 of those at once passed 6,000 MiB. So a node executes two
updates at a time whose values exceed 4 MiB, and the others wait before the conversion.

**Tests.** `only_two_updates_hold_large_values_at_a_time`,
`wide_nulls_are_converted_in_small_batches`, `one_large_batch_of_a_merge_becomes_several_patch_files`,
`batch_with_adjacent_large_rows_is_cut_by_their_size`.

**Cost.** Dictionaries and views take one more pass. The nulls are still stored in the merge's temporary files at their full width.
