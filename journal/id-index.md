# The ID index of a search node

## Problem

Each segment had its positions sorted by ID, and a lookup made a binary search in every segment for every ID. With random IDs no range of IDs skips
a segment. A node's share of 2 billion rows is 256 full segments, where a `get` of 1,000 IDs took 416 ms. Every upsert looks its IDs up, so a load was quadratic.

## Options

Only the chosen one was built. The others are rejected by arithmetic.

| Option | Bytes a row | Verdict |
| --- | --- | --- |
| A Bloom filter for each segment | 4 + 1.5 | Still a cache miss for each ID and segment: about 30 times faster, and as linear as before |
| Sorted runs of (hash, row), merged as segments load | 8, and 16 during a merge | A probe for each run, and merges of the whole index |
| `hashbrown` with 4-byte row numbers | 6 to 11 | A resize must hash the IDs again, and with 7 bits of hash, a tenth of the misses read an ID. String IDs of 256 bytes will be in files |
| ID to segment, then the segment's binary search | 4 + 5 | Each hit keeps its 18 steps of two cache misses, and strings would need their order |
| **One table of 8-byte entries: 26 bits of hash, a slot, a position** | 9.4 to 11.8 | Chosen. It replaces the sorted positions |

## Design

- **Exactness does not depend on the table's state.** A request already holds its segments. A candidate counts only if its slot is one of theirs and that row has the ID.
  So the index knows no version, and rows of replaced segments, other tables or colliding hashes change nothing. The only invariants are that a segment is
  inserted before its load ends, and that a slot is reused only after its entries are gone.
- **Readers take no lock for their probes.** Entries are atomics that never move. A resize or a removal builds a new array, and swaps a pointer.
  Insertion runs at normal priority, because a niced thread that holds a partition would delay the load of a small commit.
- **1,024 partitions** grow by a quarter each, at different sizes. A resize copies 0.7 MB at 67 million rows, and the total stays at 10.5 bytes a row.
- **Dropped segments** are removed together, once they are a sixteenth of the rows. That needs none of their IDs.
- **String IDs** need only another comparison in `find_id_rows`. The table holds 36 bits of a hash of the whole ID, so at 67 million rows one miss in 1,000
  reads an ID. A test inserts 256-byte strings that differ in their last 6 bytes.
- Patch files are joined with their segments through the same index: once for a file, not once for each segment that shares it.

## Measurements

`python -m benchmarks.table_size lookups ROWS`: one node with all roles, release builds, 16 cores of a busy machine. Each cell is the p50 of one run.

| | 6.7 million rows, before | After | 67 million rows, before | After |
| --- | --- | --- | --- | --- |
| `get` of 1,000 IDs | 44 ms | 3.6 ms | 416 ms | 5.6 ms |
| `take_down` of 3 IDs | 4.1 ms | 4.3 ms | 10.5 ms | 4.5 ms |
| Upsert of 1,000 new rows | 56 ms | 16 ms | 240 ms | 22 ms |
| Upsert of 262,144 new rows | 754 ms | 245 ms | 3,770 ms | 247 ms |
| Load of the table, which looks nothing up | 1.4 s | 1.7 s | 14.8 s | 14.8 s |

These runs precede the next two changes.

## Wrong guess: the allocator

The first version took its arrays from the allocator, and a unit test that summed their lengths passed. But a search node with 12.6 million rows grew from
133 to 154 resident bytes a row, not by the 7 that it accounted for. The staggered sizes use every size class, and leave the pages of the smaller ones half empty.
Each array is now a mapping of its own, and the node takes 142. With the 4 bytes that it replaced, the index costs 12.6.

## The coordinator's own lookups

A coordinator keeps the sorted IDs of up to 256 segments that it has just committed. In a load by 350 clients, intersecting each write's IDs with each of them
took a quarter of its machine. Each now has a Bloom filter, built by the first lookup of 256 IDs or more. Its gain was not measured by itself.

## What remains

IDs are not partitioned, so every node of a group receives and probes every ID. Resolving a part still visits each of the node's segments once.
