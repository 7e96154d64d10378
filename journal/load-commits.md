# The commit rate of a bulk load

**Problem.** 50M rows with 16-byte blobs took over 200 s to load on 75 machines, at about 6 commits a second, while search nodes and coordinators were mostly idle.

## Workers' links

A later run took 145 s for the rows and 25 s for the feed, and recorded every role. Search machines were 79% idle and coordinators 92%, but **the 20 one-core workers only 3%**.
Each sent 118 MB/s, which is all that such a machine can. That is 340 GB for a table of about 31 GB: a segment goes to a second worker and to four search groups, and so does its compacted copy.
So that load is limited by its workers, and not by a lock. **Not built:** search nodes that pass a segment on to the other groups, which would leave workers under half of those bytes.

## Steps that took turns

These were found by reading the code and the logs of slow requests. They were removed together, and not timed apart.

| Step | Change |
| --- | --- |
| Capacity checks held one lock, each for a round trip to every search node | They overlap and count each other. A refused one is repeated alone, so exactly the writes that fit are accepted |
| A group of merges and compactions exceeded the size of an inline log entry, so the queue waited for a busy worker | A group ends before its row positions would need a file |

## Comparisons of IDs

With more workers, the table's coordinator is next. It keeps the IDs of its last 8 million rows, so that a write by ID needs no message for them. But a write of 40,000 IDs
compared them with each of those up to 256 segments, at about 0.3 ms each, and then with every segment that was committed during its preload. That second part ran on the
runtime's threads, and grows with the square of the concurrent writes. A write that outlasted the cache became stale, and one that is stale twice excludes all others.

Search nodes have [one index for all segments](id-index.md), so their lookup costs about as much as 16 segments do here.

| Option | Verdict |
| --- | --- |
| One hash index of all recent IDs on the coordinator | Only reasoned about. It would repeat the search nodes' index, with an eviction of its own |
| Intersect hashed bitmaps instead of probing a filter | Only reasoned about. It is a few times cheaper, and still quadratic |
| Compare only with the newest segments, up to the cost of a lookup; and look up again after a long preload, before the write takes a permit (chosen) | Below. A write of up to 1,000 IDs still uses the whole cache |

`python -m benchmarks.target_slice ... --rows 12000000 -- --dimension 8 --concurrency 150`: 300 upserts and 300 merges, with about 100 at once. One run each, on four shared cores
at a load average of 50 to 100, so only CPU times count. The builds also differed in the type of IDs, and in the optimization level of the server's crates.

| CPU seconds | Before | After |
| --- | --- | --- |
| The coordinator's comparisons of IDs | 32 | 10 |
| The whole coordinator | 58 | 39 |
| The search node | 62 | 70 |

The gain in time has not been measured on separate machines.
