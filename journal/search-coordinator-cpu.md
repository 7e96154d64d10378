# The CPU of a search outside the scan

**Problem.** For each of 400 segments, a coordinator allocated a history and checked its owner's
health. Each node's few narrow rows carried an Arrow schema, which the coordinator verified and parsed.
Allocation and that verification were the top user-space symbols in its profile.

**Changes.** The first assignment checks each node once and creates histories only after a refusal or a
hedge. Takes omit the schema. A search node looks up a part's segments under one lock, and reuses its
last live mask without the cache. They were timed only together.

One group of 25 one-thread processes and two coordinators on 24 cores; 36.4M rows loaded in 400 commits;
2,640 top-50 searches a second with narrow columns; 10 takedowns a second. Eight dimensions and a 0.01%
filter keep the scan small. One 5 s run each:

| | Coordinator µs a search, user + system | Search nodes' µs outside scans | Messages | p50 / p99 |
| --- | --- | --- | --- | --- |
| Before | 1,903 + 312 | 3,174 | 9.0 | 22 / 35 ms |
| After | 1,561 + 379 | 3,157 | 11.3 | 16 / 26 ms |

**Wrong guess:** that segments were most of the cost. The coordinator gained 12%, and search nodes
nothing measurable. A search has 47 parts here, so smaller groups of larger nodes should gain more.

**Found on the way.** While 400 commits grow a table, its placement keeps moving, and a node holds
displaced segments for 60 s. A node with a share of about 0.3 GB peaked at 2.3 GB. Only
`--search-memory` bounds that.
