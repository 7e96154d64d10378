# The progress of an import is in the catalog

## Problem

Release 0.2.0 logged each chunk in a local file, with a random request ID. An import of 200,000 rows was killed, one row was revoked
and one deleted, and the command was repeated with an empty state directory, as in a restarted container. It exited with 0, and both
rows were back. Seven files in `bugs/` had already patched cases in which that log and the cluster disagreed: an expired request ID,
a restored cluster, a moved file, an interrupted restart. The cause of all is two records of one fact.

## Design

The transaction that commits a chunk records its file's hash, its row range and its version. It also compares the ID of the import's
latest run, which each run replaces before it reads those records. So what a run reads is final, and it writes the rest.

The alternatives were reasoned about, not built.

| Alternative | Why not |
| --- | --- |
| Request IDs derived from the input and the row range | It was the plan, and needs no new action. But equal boundaries are then a safety condition, and they depend on `--chunk-size`, on the sizes of `--blob-from` files, on the bisection of a refused chunk and on each release's readers. Its keys can never be merged or deleted, because they alone stop a late attempt |
| One key for each file, with merged ranges | The concurrent chunks of a file would invalidate each other's comparison, and fail the takedowns in their commit group. Merged ranges also lose the versions that a restore needs |
| Progress inside the snapshot | Restores would be exact by construction, but every checkpoint would carry it |
| One identity for the whole input | An import that fails at file 57 of 100 could not be resumed after that file is corrected |
| Remembering each finished file | A directory of feeds in which one agency's file equals last week's would silently skip that file. It also keeps a key for each file |
| Options as part of the identity | A moved `--blob-root` would be a new import, which is the original fault. They are compared instead, and a difference is refused |

Chunk boundaries are still deterministic, but nothing depends on that.

## A repeat of a finished import is refused

| Rule | Defect |
| --- | --- |
| Write again, as 0.2.0 did | A process that is killed between its last commit and its exit is retried, and revives rows |
| Succeed without a write | A feed that says revoked, cleared, revoked loses the second revocation. The import of a backup after a wrong delete does nothing |
| **Refuse, and name `--restart`** | A script that relied on the first rule needs an option |

The command cannot know which is meant, so the caller says it. `--restart` is unsafe in a job that is retried with the same arguments,
so there is also `--request-id`, which means what it does for other writes.

The completion holds a hash of the input until the table is dropped, also after an erasure. Recognizing a repeat of the input and
confirming a guess of it are the same operation, so keying the hash with the table's value key would let every erasure bring the fault back.

## Size

A run merges each 256 chunks into one key, with three integers for each chunk, and the end of an import leaves one key. A test counts 146 keys
after 400 chunks, and one after the end. The server treats a source as an opaque hash with row ranges, so
several loaders could share one run. Not solved for millions of chunks: each import into a table lists the records of all its unfinished imports.

## Upgrades

The first version put the chunk's fields into its request ID. A node of 0.2.0 would have committed such a chunk without its record, so
imports would have needed the new format level, and failed for as long as an operator keeps the way back open. A new `DoPut` mode and
a field that old nodes refuse need no level. With one new and two old nodes, four imports through the new node were interrupted and resumed exactly.

An unfinished import of 0.2.0 has random request IDs, so its rows cannot be known without its file. Its unreleased records show that it exists,
which suffices for a refusal. With real processes, the command of 0.2.0 finished such an import on upgraded nodes without reviving a deleted row.
Before 0.2.0 there were no such records. The comparison of the last chunk with the table and `--repeat-unconfirmed` guessed, and are deleted.

## Generated IDs

A sheet with a column `asset_id` beside a matrix got the IDs 0, 1, ... without an option, so a takedown of asset 1 removed another photo or
none. A sheet can carry IDs, so their absence may be a mistake, and it needs `--first-id`. A matrix cannot, and its row index is how NumPy users
name a row, so an input of only matrices keeps the default for an empty table.

## Speed

Release 0.2.0 already hashed every file, so the identity adds no read. The change replaces two local fsyncs for each chunk by one more key in its
commit, and calls at the beginning and the end of a run. Both builds have the development profile. The command and a cluster of one node shared 4 cores of a
Xeon that also compiled, with all files in memory, which favors the local log. Four alternating runs, in seconds:

| Input | Before | After | Refusal of a repeat |
| --- | --- | --- | --- |
| Parquet, 2 million rows of 128 dimensions, 1.04 GB | 2.50, 2.54, 2.31, 2.36 | 2.45, 2.44, 2.69, 2.58 | 0.25 to 0.29 |
| 1,000 Parquet files of 10 rows | 2.25, 2.34, 2.13, 2.68 | 1.90, 2.50, 2.52, 2.65 | 0.10 to 0.18 |

The medians rose by 0.1 and 0.2 s, and the ranges overlap. A refusal includes the first pass and the hash, so those take about a tenth of the large import.
