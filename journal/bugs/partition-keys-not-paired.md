# Some partitioned inputs are joined in the wrong order

**Found by** an independent model that tested the import.

**How it showed.** A complete input got other rows' vectors if its keys sort differently on the two sides, as `Ústí` does when it is percent-encoded,
and it has two Hive columns, several files for a key on both sides, or the null partition.

**Cause.** The keys do not match, so the order of the listings applies, and nothing compares them.

**Fix.** One rule replaces the matching of prefixes. Each side is grouped by ever shorter prefixes of its paths. A group's key is its varying
numbers, and its words that both sides have, without Hive's column names and with one spelling of null. The matrices are reordered if two
groupings have the same keys with the same row counts. Afterwards, a key of both sides that covers different rows is refused.

**Tests.** `test_shards_of_two_partition_columns_are_joined_by_name`, `test_keys_with_several_files_on_both_sides_are_joined_by_name`,
`test_null_partition_is_joined_by_name`, `test_keys_in_another_order_that_do_not_pair_are_refused`.

A seeded generator combined 31 sets of keys with 15 namings of matrices and 14 of metadata. Of its 1,488 complete inputs with one kind of
key on both sides, 93 got wrong vectors before, and 3 do now. Four more seeds, with 18,229 inputs, compared the old and the new logic outside
the program. Nine complete inputs were newly refused, and four inputs were newly joined wrongly, which had been refused by coincidence:
two with [a gap beside `dinov2_*`](indexes-beside-days-refused.md), and two with indexes beside negative keys.

**Cost.** Seven of those nine spell one key differently, as `Usti` and `Ústí`, which are also the names of two missing shards. One has
row offsets that contradict each other. One has indexes beside partitions of one size whose task numbers are a permutation of them.
An unfinished import whose matrices are newly reordered needs `--restart`.

**Open: no fix is possible** if a complete input with another pairing has the same names and row counts. `emb_{0,1,2}` beside three words
of one size may follow any order of the words. `{0,1}_{0,1}` on both sides may have its two numbers swapped, as those 3 inputs do.

**Wrong guesses.** We assumed one partition column, and one file for each key on one side. Removing every word that all names have
made `de-en` equal to `en-de`. Comparing only the first grouping with equal row counts missed gaps, because it still had a file's hash.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
