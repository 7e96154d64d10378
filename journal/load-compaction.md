# Compaction and history during a bulk load

## Compaction

**Problem.** A load of 50M rows in commits of 40,000 left about 620 segments, although the search nodes were 80% idle while it ran. Afterwards a job took 41 s, because it
competed with searches. Full segments need about 0.85 times the scan time.

**Cause.** Compaction planned again only when all jobs of a plan had ended, so it ran at the pace of each plan's slowest job.

| Change | Reason |
| --- | --- |
| Jobs are planned while others run | No job waits for an unrelated one |
| Eight jobs for each search node of a group, or four for each worker if that is fewer | A node indexes several outputs at once, and a busy worker takes as long to write one |
| A shard that running writes will fill is left alone | A merge with other shards would leave those writes' segments without a partner, and rewrite rows twice |

They landed together with [changes to the commits](load-commits.md), and were not measured apart. The next run, on 75 other machines, had 381 segments in its first 10 s and 320 after 40 s.
The workers, which write the outputs, were then saturated throughout the load.

## The history's indexer

**Problem.** In that run, search nodes loaded 55 to 96 segments in every 10 s long after compaction had ended, and logged takes that waited 100 to 600 ms for a load, until the run's end.

**Cause,** from the code and not from a trace. A record of the [history](history.md) names a bulk write's rows by segment and position, and the indexer asks search nodes for their IDs. It is minutes behind a
load, and by then compaction has replaced those segments. So a node downloaded each one again at normal priority, built its scan structures, and kept it for a minute, all for 8 bytes a row.

| Option | Verdict |
| --- | --- |
| Store the IDs in the record | Only reasoned about. Every bulk commit would need a file, for which the commit queue waits |
| Hold compaction back until the indexer has caught up | Only reasoned about. It gives up the idle time of the load |
| Read whole replaced segments on the coordinator | Only reasoned about. That is 75 times the bytes, on a machine that serves searches |
| Read only the ID column of a replaced segment (chosen) | A range has no checksum of its own, so the footer gets an optional one. Older segments, and any failure, fall back to the search nodes |

A record of a scattered feed names a few rows of every segment, and reading all their ID columns for each record would cost more than one load of each. So a step reads at most
a million IDs, and 16 more for each of its rows. The effect on searches is unverified until it has run on separate machines.
