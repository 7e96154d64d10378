# Incremental backups

## Problem

The only backup was an export: the whole table, through one client, without its other versions and tags. A stress test measured 57 MB/s from cold S3, and at best 0.8 GB/s, so 400 TB
would take at least 6 days. An export also never learns of later takedowns once its cluster is gone.

The goals: a backup costs what has changed, its rate grows with the workers, it resumes, and no restore revives a takedown of over a minute before the loss.
The options below were reasoned. Only the results were measured.

## What a backup is

The [archive](catalog-archive.md) already showed that keys can be copied without decoding them, and loaded into a catalog in memory to read the tables. A backup is that for one table, plus its files.

| How to find the new files | Verdict |
| --- | --- |
| List the location | 12,000 requests for 12 million packs, in every backup |
| Store a list of all files with each backup | 400 MB each |
| **Compare the segments with the previous backup's** | Chosen. Only the pack lists of added and removed segments are read. A compaction's output then costs its segment, and none of its old packs |

| How to keep the files from being collected | Verdict |
| --- | --- |
| A lease on the version | It protects no checkpoint, history file or other retained version. And the first backup would block every erasure for days |
| **None: repeat with the newest keys until a pass finds all its files** | Chosen. Each pass copies the difference from the last, so they get shorter. From the third on a pin holds the retained versions, in case they do not |

Each task leaves a receipt of the files that it has verified, so a repeat neither reads nor trusts what an interrupted write has left. The call holds no other state, and runs in the request like `compact`.
A background job would need a record, an owner and a cancellation, and would give only a progress display.

## What a restore is

This took the longest. File names embed an upload's catalog revision and 12 bits of the table's ID, and handles in the segments embed the packs' names and placement groups.

| Option | Verdict |
| --- | --- |
| Fill an empty store, and start a cluster with `pinrank recover` | Sound, and the least code. But no worker runs to copy, `--store none` is excluded, and one table cannot return to a running cluster |
| Copy the files under their names, and keep the table's ID | The first plan. The orphan search deletes a file whose upload is closed and that is not live yet. In the same cluster a delayed deletion of the dropped table would hit the restored one. Without a store, the files' groups do not exist. And no copy could stand beside the original |
| Read the rows, and write them again | Loses the versions and tags |
| **Upload every file under a new name, and rename the references** | Chosen. Ordinary uploads keep every invariant, for any store, cluster and name |

Only segments and dropped blob lists name other files. The lists are left out, which the table already handles after an upgrade. A segment could be decoded and encoded again, but that needs
the right one of the table's schemas: a later one has dropped columns, and an earlier one lacks some. So the 20 bytes of each handle are replaced in the file, in which handles are plain and uncompressed.
The lengths of the replaced handles must add up to the pack list, which would reveal a missed or a false match.

Two attempts can upload the same pack. If some segments named one copy and some the other, an erasure would miss the blob in the second. So the first committed copy counts, and the segments are written only after all packs.

The table must not be visible before its later takedowns. Committing them through the write path needs a name, and a table cannot be renamed. The restore therefore builds that log entry itself, with positions that the workers
look up, and the transaction that adds the head includes it. With one change for each reason, applying that entry was quadratic, because each edit copied the list of changes. Edits now apply in place.

## Takedowns

| Source | Verdict |
| --- | --- |
| The log | Exact, but trimmed while a location is down |
| The history | Exact, but it ends with a drop, and a reader must skip the bulk loads |
| **The bars after a version** | Chosen. They are stored in that order, and outlive a drop. A bar that is lifted within the 3 s of a poll is missed |

Bars do not say which were erasures, and an erasure of a barred ID adds none. So only the version of the last erasure is sent. An older backup *may* hold erased rows, and its restore erases all deleted rows.

A restored table does not send its takedowns to its source's backups, or a drill would write to those of production.

## Several series at one location

At first a series knew only its table's name, and a restore read only its own series. Tests with three clusters in sequence, and with two at once, showed four faults.

| Fault | Rule now |
| --- | --- |
| A restored table had sent takedowns to its new series. A restore of the source's backup, which is the newest until the new series has one, revived them | A series records its table's sources. A restore reads all related series, as it reads the related tables of its cluster |
| After an erasure in the restored table, the source's backups had the row but were not marked | They are marked, if they precede the new series |
| `prune --keep 1` on one cluster deleted all backups of a running cluster's table with that name | A series records its cluster. `keep` counts only the cluster's own series, and those of sources that had stopped before them |
| `restore` took the newest backup of either cluster | It requires the ID if their periods overlap |

Requiring only a minute without writes before a deletion would protect a running cluster, but not one that is down, which is when its backups matter.
The price of the first rule is that a drill that backs up to the location of production adds its takedowns to later restores.

## Pruning beside a backup

A lock would not stop a paused pruner. Instead a prune deletes only files that are dead in the table, which stay dead. The remaining race is a backup that read the table before that death. The prune changes a catalog key between
listing the live files and listing the manifests, and a backup compares that key after writing its manifest. One comparison was not enough: a prune also deletes the manifests of crashed backups, so the backup compares again after its summary.
Deleting all backups ends the series, and the next one uses a new directory.

## Results

One run of a development build with 3 nodes on 3 cores of a busy machine. The store and the location were directories on one disk, and the table had 10,000 blobs of 50 kB. Rates with more workers or a real bucket were not measured.

| Step | Files copied | Bytes | Seconds |
| --- | --- | --- | --- |
| The first backup | 35 | 502 MB | 1.6 |
| A backup without changes | 0 | 0 | 0.1 |
| A backup after 100 new rows | 2 | 5.0 MB | 0.2 |
| A takedown reaches the location, three times | | | 2.4 to 2.9 |
| A restore | | | 1.2 |

Referenced objects are only verified. A copy would need a restore to write to the owner's bucket or to rewrite each record, whose version names the original object.
