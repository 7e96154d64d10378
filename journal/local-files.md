# What a search node derives, and from which inputs

## A row file decoded with another schema

**Problem.** A restore preloaded its segments with the head's schema. The row file's records have no types of their
own, so they were decoded with the types of columns that had been undone and added again. 30,000 values read as
null, and a delete by `IS NULL` removed every row.

| Option | Verdict |
| --- | --- |
| Preload with the restored schema | Done, but it fixes one caller. A loaded segment is shared by all versions, so the first caller would still decide |
| Name the schema in the file, and discard the file on a mismatch | Correct, but each `add_columns` would rewrite every file, and a caller with too few columns could not write one |
| Take the types from the segment's own arrays, and store them in the file (chosen) | The file then depends only on the segment and on what no version can change |

The trailer of every file names those remaining inputs: the segment, the ID and vector columns, the dimension and the metric.

## An erased vector in the query sample

**Problem.** A search by `vector_ids` put the row's vector into the sample. After 256 such searches the sample's mean
was that vector, and each index file stored it, also for segments that were written after the erasure.

| Option | Verdict |
| --- | --- |
| Do not sample `vector_ids` | A job that reads a vector and searches with it has the same effect |
| Clear the sample at each takedown | At 5 a second it never fills, and an older lease can still search by the row |
| Discard every fitted index at an erasure | Steady erasures would refit the table without end |
| Fit only to 256 or more distinct queries, and drop the queries at each deletion of files (chosen) | An erasure ends with such a deletion, and already waits for every cache to confirm it |

Deletions happen every 30 s under steady writes, so dropping the profile too would leave new segments unfitted. It is
replaced by synthetic queries with the same mean and covariance, until 4,096 new ones have arrived.

**Found on the way.** The reservoir chose its slot by Fibonacci hashing of the query count. The product of a count and
its hash takes few values, so some slots kept their first query for good. It now uses a seeded generator.

## The profile after a restart

**Problem.** A restarted node had fitted indexes but no profile. Its first 256 queries made a new one, so by reading, a single
batch of image queries could refit every segment twice.

| Option | Verdict |
| --- | --- |
| A file for each table | It needs its own lifetime, and its own part in erasure and in dropping a table |
| The synthetic queries in the trailer of each index file (chosen, and later [removed](bugs/erased-vector-in-index-file.md)) | 256 KiB at 128 dimensions. It is deleted with the structures, which hold aggregates of the same queries |

A profile is synthesized only once, because many different sums of the same queries would tell more about each. A restored one
stays for 4,096 queries. In one restart with 1M rows in local files, the 7 loads took 0.15 s together, and no index file was
rewritten during the next 12 s of searches.

**Still open.** A node that has never served a table has no profile, so it fits the segments of a new shard to their rows, and refits them after its first queries.
