# Advancing a ranking to the pinned version

## Problem

A small search starts on the newest known version while its pin is read ([search-latency.md](search-latency.md)). If the
pin named another version, the search started again. On one machine a pin takes 2 to 5 ms, so that was rare. On 53 machines it took
35 to 80 ms, and with five commits a second 46% and 43% of the slowest searches of two runs had been ranked twice.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Wait for the pin | Adds the pin to every search |
| Return the earlier version | Stale: the newer commit may have been acknowledged before the search arrived |
| Replay the log entries between the versions | Needs the entries, and a case for each kind of write |
| Send nodes the positions of the changed rows, to rank | A new message, which nodes of 0.2.0 refuse. It would also wait in the scan queue |
| **Compare the two snapshots, and score only the rows that differ** | Needs no history, so deletes, upserts, updates, compactions and restores are one case |

A segment's IDs and vectors never change. So a row that is live at the same address in both snapshots, with no differing patch of a
filtered column, keeps its score and its match. All other live rows of the pinned version are *changed*. The last earlier hit is
the cutoff: unknown rows rank after it, so changed rows after it are discarded, and K rows must remain unless the earlier list was exhaustive.
The cutoff is a score and an ID, which decides ties.

- A delete changes no live row, so it needs no message.
- The coordinator takes the IDs, vectors and filtered columns of the changed rows while the ranking still runs. A take waits for no scan.
- Above 256 KiB, nodes rank the segments that have changed rows instead, also during the first ranking. Nodes of 0.2.0 accept a part that
  names segments. That work has no search permit, so it is limited to an eighth of the table's rows. Neither limit was tuned.
- Attached columns are kept only if every result row is an earlier hit with no new patch of a returned column. Otherwise the cursor takes
  all of them. Replacing only the stale ones would save bytes but no round trip.
- `vector_ids` name rows, whose vectors are unchanged exactly if they are live at their addresses. Otherwise the search starts again.
- Any error on the earlier version starts the search again, because that version is not pinned. A search that no node can serve
  can therefore wait for a substitute twice.

## Costs

Every such search ranks 4 spare hits for each query, unless they would change its priority, its messages or its attached columns. The
number was not tuned, and its cost in the scan was not measured. A result that is too large for attached columns takes them after the
pin, where the take used to overlap it. The queries of a search with blobs or vectors, at most 16, are ranked as one slice.

## Results

One node and three etcd members whose client links had a round trip of 15 ms; debug builds on 4 cores of a busy guest. 20,000 rows of
128 components, and for 20 s, open loop: 100 filtered top 50 a second with Zipf-distributed queries; five takedowns, deletes and updates of
the filtered column a second, of 1 to 8 rows; and upserts of 1,000 rows, which exceed 256 KiB. The share is `pinrank_scatter_rankings_total` over
the searches, minus 1. The builds of each series alternated.

| An upsert every | Build | Ranked twice | Parts, for 2,000 searches | p99, ms |
| --- | --- | --- | --- | --- |
| 10 s | Starting again | 18.7%, 18.4%, 15.3% | 2,507; 2,501; 2,439 | 154, 152, 144 |
| | Advancing by takes only | 0.30%, 0.20%, 0.25% | 2,256; 2,253; 2,251 | 163, 158, 150 |
| 2 s | Starting again | 18.6%, 15.5%, 18.6% | 2,506; 2,444; 2,505 | 142, 145, 147 |
| | Advancing by takes only | 1.45%, 1.50%, 1.35% | 2,282; 2,279; 2,275 | 148, 145, 150 |
| | Also by ranking the changed segments | 0.15%, 0.10%, 0.10% | 2,297; 2,275; 2,305 | 157, 144, 145 |
| | The same with a search node of 0.2.0, one run | 0.10% | 2,306 | 158 |

A ranking of only the changed segments counts among the parts, but not as a second ranking. In the second series, every result equalled that of a later
search that named its version.

**Latency shows no gain here**, and p99 was more often higher than lower. Ranking so small a table takes almost no time, so the latency is
that of the catalog. The gain is unmeasured on separate machines.

## Tests

A seeded model test sends real writes at the first rank, at rank K and at the last spare hit, among many equal scores, and compares each
advanced result and its columns with brute force. Two directed tests check when a search is repeated. Ten bugs were planted, one at a time.

| Bug | Detected by |
| --- | --- |
| No cutoff; accepting fewer than K rows; too few hits from the changed segments | The model test and a directed one |
| Stale attached columns; ignored patches of filtered columns; ignored restored rows; an exclusive `min_score`; a changed row that also stays a hit | The model test |
| A cutoff that ignores the ID | A directed test. The model test found it with 200 rows, but not with its present 500 |
| The unchanged rows of a ranked segment stay hits | A directed test, but only once it set a value that no row has. It now asserts that its update made a patch |
