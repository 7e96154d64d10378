# Merged values filled the memory of a search node with a full disk

**Found by** an independent model that tested writes.

**How it showed.** Merges of a 450-byte caption into 3.9 million rows took a node with `--search-memory=700MiB` to 2,340 MiB.

**Cause.** The capacity check ignored patch values, because they can usually move to local files. A merge of longer values
copies its rows instead, and was checked only if the row count grew.

**Fix.** For a node with a full disk, a segment's size includes its share of the patch files. A merge that changes over 1,024 rows and
grows the table is refused if no search group could hold it. A silent node refuses no merge.

**Test.** `test_merges_are_refused_once_they_fill_a_node_that_cannot_write_files`.

**Cost and limits.** Such a merge asks the search nodes for their capacity, and can wait 500 ms for a late one. Smaller merges and updates are not
checked, because they may be takedowns. If another group can hold the values, the node with the full disk still loads them.
