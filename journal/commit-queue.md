# Group commit, large writes and forwarding

## Problem

Each commit is a compare-and-swap on the table's head, so commits are sequential. Takedowns need a p99 of
250 ms, also during an update of 10% of the table and while the table's coordinator is paused.

## Design

One task for each table offers the draft of the next version to each waiting write. The write rebases in
its own task. If it misses the turn's timeout, it finishes outside the queue and asks again with a longer
timeout. An estimate of the rebase's cost was considered instead of a timeout, and rejected without being
built: it cannot predict a slow search node or disk.

## Measurements

`cargo test -p pinrank-table --test commits -- --ignored --nocapture --test-threads 1`, on 8 cores of a
busy machine, in the test profile (`opt-level = 1`). Files are in memory, vectors have 2 dimensions, and each
catalog request and reply is delayed by up to 2 ms. The figures compare protocols; they are not those of a
cluster. Each variant was a temporary edit of one or two lines.

64 clients, 1,280 single-row deletes, three alternating runs:

| Variant | Total | p99 |
| --- | --- | --- |
| One write in each commit | 13.2, 13.0, 13.5 s | 705, 676, 727 ms |
| Group commit | 0.58, 0.61, 0.60 s | 55, 60, 58 ms |

An update, then a delete, of 10% of 50 million rows. 50 takedowns a second each move a row that the large
write matches. One run of each variant and two of the chosen one:

| Variant | Update | Takedown p99, max | Delete | Takedown p99, max |
| --- | --- | --- | --- | --- |
| All work inside the turn | 9.6 s | 9.6 s, 9.7 s | 3.9 s | 3.9 s, 4.0 s |
| Prepare outside; rebase inside, without a timeout | 11.2 s | 72 ms, 158 ms | 4.7 s | 64 ms, 94 ms |
| Also a fixed timeout of 25 ms | 9.3 s | 65 ms, 89 ms | 4.0 s | 51 ms, 75 ms |
| **The timeout grows by 25 ms** | 9.9 s | 54 ms, 84 ms | 3.5 s | 48 ms, 56 ms |
| The same, second run | 9.1 s | 52 ms, 117 ms | 3.5 s | 49 ms, 65 ms |

Preparing outside the queue is almost the whole gain. A fixed timeout was expected to starve the update, and
did not, because a small rebase here is shorter than 25 ms. The growth is kept for stores on which every file
write is longer than that; `races.rs` tests progress with 30 ms reads.

With a coordinator that accepts connections and never answers, a node's first update took at most 161 ms
(10 nodes), and its second at most 28 ms, because the coordinator is then suspect and is skipped. A small write is
hedged after a fixed 100 ms. A predicate's cost is unknown in advance, and hedging it would repeat every large
update, so such a write is repeated only after a failed probe. Upserts use probes of 1.5 s, so that hundreds
of bulk loaders with saturated cores do not all fall back and compete for the head (reasoned, not measured).

One check on `pinrank cluster up --nodes 4` (debug build, data on tmpfs, 101,000 rows, sequential single-row
updates from pyarrow): 200 updates had a p50 of 16 ms and a maximum of 32 ms. With each node stopped by SIGSTOP
in turn, the slowest of 48 updates took 130 ms.

## Compaction tiers

Four tiers, each about 8 times the last, are merged at 8 segments. Replaying a day of 5 takedowns a second and
1,000 rows every 10 s through the policy (the test in `compaction/policy.rs`) gives at most 33 segments that
are not full, and 3.4 rewrites of each row. Other ratios were not measured.
