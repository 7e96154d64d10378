# An erasure rewrites only its own files

## Problem

An [erasure](erasure.md) purged all deleted rows, because nothing linked a replaced image to its ID once compaction had dropped the row. With an hour's
share of takedowns spread over the table, erasing one row replaced 93, 91 and 91% of the bytes of 500, 2,000 and 8,000 small segments. At 2 billion rows that
extrapolates to 1.7 TB.

The values of an ID can be in four places:

| Place | How an erasure finds it |
| --- | --- |
| A deleted row of a segment | The search nodes' ID lookup. Its replies always included deleted rows, which the coordinator then subtracted |
| A pack | The handles of those rows, and the dropped blob index |
| A patch file | It reads the files. A merge's file has all its IDs, also those without a row, and outlives the patch of any one segment |
| An encrypted value in etcd's files | It need not. It replaces the key, and encrypts the remaining values again |

## Finding dropped blobs

Only the chosen design was built. The others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| Rewrite a pack whenever one of its rows is dropped | A segment is compacted at 20% deleted rows, when nearly all its packs have one. That copies 400 TB of images for 1 TB of segments |
| Store the IDs in each pack | Tells whose blobs a pack has, but not which of 12 million packs has an ID |
| Each segment lists the dropped blobs of its packs | Needs no new state in the snapshot. But a lookup reads 8,000 lists, and a list has no owner when its segment goes while an update's copy keeps the pack |
| The collector derives the entries from dead segments | Covers every way to remove a segment. But old versions must expire before the lookup, so leases block an erasure twice, and the coordinator reads whole segments |
| Catalog keys outside the snapshot | A restore revives packs, so pruning would need all protected versions. Backups and the collector would need another root |
| **Files that the snapshot names, written by compaction** | Chosen. Collection, restore and repair treat them like patch files |

The files form a trie over hashes of the IDs, so a lookup needs no block index and no ranged read, and string IDs need no new format. A collision rewrites one more pack.

The index is complete if each blob in a snapshot's packs has a stored row or an entry. These cases threatened that:

| Case | Rule |
| --- | --- |
| A compaction moves a live blob, and stops before the old pack's other segments are rewritten | Moved blobs get entries too, unless no two segments share a pack. Listing them always made a plain purge commit a second version, to prune them |
| A copy is discarded because all its rows were deleted meanwhile | The commit requires an entry for each row without a usable copy, and is stale otherwise |
| A delete empties a segment, which its commit removes without I/O | Harmless while no two segments share a pack. One flag records that they may, and the segment then waits for a compaction |
| Later code removes a segment in another way | A log entry that removes blobs without an edit of the index discards the index. The next erasure purges everything, and is still right |
| A file of the index is damaged | At first that blocked every erasure and purge of the table, as a model that tested it found. Now the index is discarded, and a whole purge replaces it. A file that is only unavailable is waited for |
| A table of 0.2.0 | A whole purge starts the index before its first pass, and marks it complete after the last |
| A restore during that purge, or during a merge that prunes dead packs | It changes the index's epoch, which those commits compare |

**Wrong first version:** every emptied segment waited once packs were shared. In the test where three clients keep updating one vector each during a purge, each update left
an empty segment, and the purge starved. An update that copies every row of a segment with its handles drops no blob, so its commit now removes the segment.

## Patches and the key

A shared patch file is copied without the erased IDs, and its patches get the copy. Compacting those patches instead would write one file for each of up to 8,000 segments.

No metadata says which IDs a patch file has. So an erasure reads each one, except those of which its coordinator has found that one segment has a row for every ID: the rewrite
of the erased rows' segments covers them. That leaves the shared files, which compaction keeps small. The first erasure of a coordinator reads all patch files, about 2.4 GB after
a feed over 10% of 2 billion rows (by arithmetic).

The whole purge replaces the key first, and then removes every patch. My first plan kept that order, and encrypted the surviving patches again afterwards. With two coordinators, an earlier
erasure could then encrypt a later one's value under the key that the later one keeps. So the key is replaced last, in the commit that encrypts all values again. Its log entry grows
with the inline patches, of which a table has at most 8,192, or 4 for each segment.

## Measurements

One coordinator, search node and worker with etcd on loopback; debug builds of 0.2.0 and of this change, one run each, on a machine that other builds saturated. The segments have
262,144 rows with 4 components and an 8-byte blob, in 8 packs. 2.4 rows of each were taken down first, an hour's share. The table had no searches.

| Erasing one row | 3 segments, before | 30, before | 3, after | 30, after |
| --- | --- | --- | --- | --- |
| Files replaced | 15 of 31 | 120 of 301 | 4 of 31 | 4 of 301 |
| MB replaced | 46.5 of 50.7 | 417 of 507 | 15.1 | 15.1 |
| Seconds | 8.3 | 40.1 | 6.2 | 6.5 |
| Seconds from the release of a blocking lease | 5.2 | 5.6 | 5.4 | 5.0 |

The four files are the segment, its pack list, one pack and the key. Most of the last row is fixed pauses.

**What still grows with the table.** Under text queries, the last step waits until the search nodes have [refitted every fitted segment](bugs/erased-vector-in-query-profile.md). At 0.9 core-s
for each of a node's 270 segments, that would be 4 core-minutes at 2 billion rows, so such an erasure can miss the goal of 60 s. I did not measure or change that. A coordinator's first
erasure also reads every pack list, unless its scan for sparse packs has.

## Sparse packs

The scan for sparse packs read every pack list each minute. A pack's referenced bytes change only when a segment is added or removed, so the scan now compares the segment list with
that of its last run, and reads the lists of those segments and of the ones whose [fingerprints](garbage-collection.md) overlap. Stored dead-byte counts were rejected for the
reason that rejected reference counts, and because a commit that removes a segment would have to read its list. A coordinator still reads all lists once when it takes a table over.

In `scan_for_sparse_packs_reads_only_the_lists_that_a_change_affects`, the scan after the removal of one segment succeeds with the lists of all 4, or 40, unrelated segments deleted.
The earlier scan read each of them. I did not time either.
