# Garbage collection

**Problem.** Updates and compaction copy blob handles, so any segment may share a pack with a dead
one. Marking all 6 million packs in each collection reads 8,000 pack lists.

## Finding dead packs

| Option | Outcome |
| --- | --- |
| Stored reference counts | Reasoned only. No cold cost, but one wrong count deletes live data, and nothing detects it |
| All pack lists in memory | Listing live files needs this, and it takes 187 MB. Too much for each coordinator that collects |
| Fingerprints of upload IDs | Reasoned only. After a bulk load in one upload, they rule out no segment |
| **Check the segments added in the same period first, then cached 4-byte pack fingerprints** | Chosen. It takes 23 MB, and a false match costs one read |

`cargo test --release -p pinrank-table --lib measure_six_million_packs -- --ignored --nocapture`:
8,000 segments with 750 packs each, in-memory catalog and storage, 8 cores of a shared AMD EPYC, one
run. Each collection follows a merge of two segments.

| Operation | Time | Pack lists read | Shows |
| --- | --- | --- | --- |
| 5 dead packs, cold cache | 812 ms | 7,999 | The cost of a full mark |
| No dead pack, cold cache | 33 ms | 3 | The gain of checking the added segments first |
| 5 dead packs, warm cache (3 times) | 41-42 ms | 3 | The gain of the fingerprints |
| List live files, cold | 792 ms | 7,996 | |
| List live files, warm | 219 ms | 1 | It still copies 6 million references |

A node pays the cold cost once, when it first finds a dead pack. A warm collection still does CPU
work for each segment, but none for each pack.

## Crashes

Writing tombstones and then trimming the log cannot be repeated after a crash: the pack lists from
which the plan was computed may already be deleted. So the list of dead files is committed together
with the new base version, and any node can finish it.

## Simulation

Three nodes commit, restore, pin, lease, tag and collect for 60 simulated seconds. 8% of catalog calls
are lost, unanswered or applied up to 8 s late, and collectors are cancelled at random. Every protected
version must load, match its commit, and have all its files stored and listed as live. At the end only
the head's files may remain. Seeds 0 to 130 pass (a time limit ended that run); the default is 12.
IDs are not seeded, so a seed fixes the faults and choices but not the exact interleaving.

Each of these planted bugs fails the simulation at seed 0:

| Planted bug | Detected as |
| --- | --- |
| The version guard always holds | A protected version cannot be loaded |
| A delayed write can move a range lease back | A protected version cannot be loaded |
| A range lease ignores running pins | A protected file was deleted |
| Packs shared with older segments are ignored | A protected file was deleted |
| Collector steps do not compare their revision | A protected file is not listed as live |

## Idle tables

Each table was collected every 30 s, and listed in each round of the storage controller. 1,500 idle tables cost 500 catalog calls a second.

| Option (only the last was built) | Assessment |
| --- | --- |
| Collect only after a commit | A deleted tag, an expired lease or a shorter retention makes garbage without one |
| Watch `tables/` | No calls at all, but every commit goes to every coordinator once more, and a missed event would make the controller delete live files |
| 128 comparisons in one transaction | They miss deletions, and a second etcd member does not confirm them |
| **Read each table's keys without values, 42 tables in a call** | Chosen. The key count and the highest revision change with every put and deletion, and the reads are confirmed |

etcd's calls a second, with one coordinator that is also a worker and one search node, in the fourth minute after the creation of empty tables (one run each):

| Tables | 0.2.0 | Now |
| --- | --- | --- |
| 150 | 126 | 24 |
| 1,500 | 944 | 31 |

That includes the calls of the nodes themselves. In the first minute both releases made over 1,600 calls a second for 1,500 tables, because each table's first
compaction check takes a range lease. The listing of all heads every 2 s is one call, but its size still grows with the tables.

## What a report counts

`collect_garbage` counted the files for which that call wrote tombstones, so it reported 0 whenever the background
collection had run first. Each sweep step now adds to a total in the catalog, and a report is the difference from the
total at the previous report. Pausing background collection after a purge was rejected by reasoning: it would keep
deleted bytes for the sake of a counter.
