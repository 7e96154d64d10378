# The permanent history, and the change feed

## Problem

A trial as a new user found that nothing said who revoked a photo or when, that one erasure ended all earlier versions, and that finding 5 changed rows took two full scans:
4.6 s and 621 MiB at 2M rows. The record must be part of the commit, add no round trip to a takedown, and serve a lookup by ID at 2 billion rows and 158 million takedowns a year.

The options were reasoned about from the code. Only the chosen design was built.

## Getting the IDs

A write by predicate knows only segments and positions, and so does a restore.

| Option | Verdict |
| --- | --- |
| Read the IDs before the commit | One more serial round trip for each takedown by predicate. A rebase in the commit queue changes the rows without I/O, so the list would have to follow it. A predicate over 200M rows would hold 1.6 GB |
| Derive everything later from the log's differences | The log merges a group's writes and compactions into one entry, so neither the token nor "deleted or moved" can be recovered. Compactions would need their own commits |
| **Commit positions, and resolve them before the segments can be collected** | Chosen. The record has about the size of the log entry. Up to 128 known IDs are stored as such, so ordinary takedowns depend on no search node |

The IDs come from the search nodes, which hold them in memory. Reading a segment's ID column from storage would cost 2 MB for each segment that a takedown touches, and a range has no checksum.

The record has its own key, outside the prefix that every search node watches, so the log's format is unchanged. Garbage collection indexes the history through its new floor before it raises it. Capping the floor
instead would have left an erasure waiting without a named cause.

## The index

| Option | Verdict |
| --- | --- |
| A catalog key for each ID | etcd's quota ends within the first days |
| Files in commit order, with a Bloom filter each | A lookup reads every filter, so it grows with the history |
| A trie of hash buckets | Bounded jobs, but a catalog key for each of thousands of files, and a second structure for the order of commits |
| **Size-tiered sorted runs, with all orders in one key space** | Chosen. One writer, one merge and one reader serve the lookups by ID, by version and by time. The cost is that merges also rewrite the part that is already in commit order |

**Wrong first guess:** a merge as one upload. An erasure waits for every upload that was open at its takedown, and a merge of a billion entries takes many minutes. Each step now commits one part.

A query indexes the pending records itself, and then reads only runs. A second read path over the records would have had to resolve a bulk write on the fly, without bounded memory. The price is that a query
waits while a bulk load is indexed, and that a reader's call can write to the catalog.

Times have their own entries, newest first. Forcing commit times to ascend would have allowed a binary search over the versions, but one node with a clock a year ahead would then falsify a year of the record. Now a wrong clock affects only its own commits.

A block is a record with named columns, so string IDs need one more column and key variant, and no new container.

## The feed

Values come from ordinary reads of each version, with `exclude_takedowns`. So the feed has no rule of its own about bars, leases or erasures.

| The insert of a row that is barred now | Verdict |
| --- | --- |
| Omit it | The feed is short, and a later `update` has no row |
| Report it as `take_down` early | Convenient, but the version and the type are false |
| **Deliver it with null values** | Chosen |

**Wrong first version:** such rows followed the others of their write. The order then depended on the bars, so a client that resumed after a failover could not skip by count, and would have replayed an insert after its takedown. They keep their position now.

`exclude_takedowns` first rewrote the request to `id NOT IN (...)`. I stated its limit as 200,000 takedowns since the version, and a tester found that the 1 MiB of a filter ends at 50,000 to 95,000 rows:
3 to 5 hours at 5 a second, which is too little for an old tag in a busy archive. These replacements were reasoned about, and only the last was built.

| Option | Verdict |
| --- | --- |
| Rank more rows, and drop the barred ones on the coordinator | No protocol change, but unbounded when an agency's takedown removes a query's best million rows |
| Each search node lists the bars itself | Small messages, but every node reads all bars, and a scan needs the positions on the coordinator too |
| **The coordinator looks the IDs up, and each part carries its segments' positions** | Both sides derive a snapshot with those rows deleted, so every operation obeys it. A message has about 2 bytes for each excluded row |

The derived snapshot keeps its version's ID, so the cache of shard maps must use the committed one: a map without a wholly excluded segment would hide that segment from other reads. The lookup is not cached.
The version whose bars apply travels with each page, partition and resume,
because otherwise a takedown between two pages shifts all offsets and skips a row.

## Lost files

A record can name a segment that is lost before it is indexed, and a run can lose a file. Skipping either automatically could turn a restorable object into a permanent gap. So both stop the indexer or the query, until `discard-lost` marks
the history as incomplete through that version, and the feed refuses to cross it.

## Results

`benchmarks/history.py`, on three nodes of one shared Zen 5 machine with a directory store, in a build with `opt-level = 1`. Medians of 21 calls, in milliseconds, from **one run of each size**. The first had priority on 16 cores;
the second competed with builds at a load average near 100. So they show the order of magnitude, and the calls that do not use the history are the control.

| Call | 1M rows | 10M rows, loaded machine |
| --- | --- | --- |
| Control: `take_down` | 16 | 37 |
| Control: a search of an old version | 8 | 64 |
| The same with `exclude_takedowns`, 21 rows barred | 12 | 104 |
| `history` of 1 ID | 14 | 64 |
| `history` of 1,000 scattered IDs | 79 | 1,089 |
| `history(since=)` | 10 | 37 |
| `pin(as_of=)` and its release | 42 | 98 |
| `changes` of 26 rows | 10 | 15 |
| The same with all columns | 19 | 23 |
| End of the load until it is indexed | 600 | 1,200 |

A lookup of 1,000 IDs decodes nearly every block at 1M rows, and approaches one block for each ID and run as the table grows. A filter for each part would skip the runs without the ID; it was not built.
The loads took 2.4 and 74 s. What the indexing costs a load or a concurrent search was not measured, and neither was a release build.

`test_takedown_takes_three_round_trips` passes unchanged. The simulation of concurrent writes under catalog faults replays the feed against its model at every version.

Two faults came from other work. A listing of live files that is cached by a stamp of the table's keys must cover the history's keys, or a merged run would be deleted as an orphan; it does. And a merge step that another node had overtaken reported
its deleted inputs as `DATA_CORRUPTED`. The test found that only once its parts were small enough to be files.
