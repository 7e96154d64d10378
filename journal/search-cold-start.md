# The first seconds after a load

**Problem.** On 32 search nodes with 3.1M rows each, the editors' p50 / p99 in the first second after a bulk load was
850 / 1,340 ms, against 41 / 80 in the steady state. Nearly all of that time was in the phase `scan`.

Local figures: one search node with 3 scan threads on 4 hyperthreads of a busy shared host, 1.55M rows, and 660 top-12 searches
a second with realistic filters, 2 s after the load. The host's load changed the steady p50 between 6 and 17 ms, so only large
differences count.

## The first keyword filter

**Wrong guess:** cold scan structures. The passes were slow because they had no cores. 2% of the searches filter a list of
keywords, which has no filter codes. The first of them had every segment read that column from its row file, all at once, on blocking
threads of normal priority. A record holds all narrow columns, so that decodes the whole table. And each new thread
faulted in huge pages of its own: clearing pages was a third of the node's time, and the resident size rose by 450 to 700 MiB.

| Build | First second, p50 / p99 ms |
| --- | --- |
| Before, with 1000MiB and with 750MiB of search memory | 222 / 472; 1,410 and 258 refusals |
| A load keeps the small columns without codes in memory, and builds their dictionaries (three runs) | 35 / 171, 18 / 108, 21 / 84 |

Those runs also had batch requests of 4 queries instead of 500. The first takedown with a predicate caused the same stall, of
411 ms, because the codes of its column had been dropped: unused codes now get 24 bytes a row instead of 12. Any column that is
still read from files is read on a quarter of the cores, at low priority. Neither was timed by itself.

## Page faults

The test machines return free pages to their host, so a fault costs far more than usual, and clearing pages was 6% of a node even
later. A search node was always above its `--search-memory`, so the allocator purged after every 48 MiB of growth, several times for
each load. Scan threads then faulted their buffers in again. [search-memory.md](search-memory.md#free-memory-as-a-reserve) has that change.

Those machines also page out idle file pages, and nothing runs the search code during a load. So a node without the fetch role locks its
executable in memory if it may. That was only reasoned about: the local machine drops no pages.

## Background work

A refit gains 1.1 to 1.4 times, and costs 1 to 2 core-seconds for each full segment. **Not built:** spacing refits out. A search waits
for the slowest of 16 nodes, so refits that are spread over time would delay more searches than ones that all nodes run together.

Switching the background threads to the idle scheduling class in every other second lowered a part's time by about a tenth, but
they also did a third less work. On a saturated machine they would hardly run, and compaction waits for them, so they keep their niceness.

## Compaction outputs that inherit a feed

A job that runs while a feed patches its inputs publishes its output with those patches. Every part on that node then waited while
111,000 values were converted to filter codes: 52 to 75 ms, or about 540 ns each. Each value needed a search of the patches, and a rank in a bitmap.
The values are now read one patch file at a time, and their positions are a sorted array. The editors' p99 in such a second was 125 and 158 ms before, and
31 and 143 after. In the last run the load generator shared its cores with a profiler, and the node logged no long wait for codes.

## Downloads

In two runs on real machines, a node was hedged 6 and 9 times in a window of 10 s without a compaction output to load, and 19 to 37 times with one or two.
Its parts took only a tenth longer, so the delay came before they were timed. Two causes are plausible, and both were removed without telling them apart:

- A runtime thread copied the file into memory that had never been touched. A blocking thread now touches it first.
- 8 MiB of the file were in flight, ahead of the searches' messages. A background load now asks for 2 MiB at a time.

The local setup reads a directory, so it shows neither. This change is unverified until it has run on separate machines.

## What remains

Three runs of each build in turn, with 4 scan threads on 6 hyperthreads, 1000MiB, 31 batch requests and 5 takedowns a second. The later build
also has other changes of the scan and of takedowns.

| | d6cd6b0 | With all of the above |
| --- | --- | --- |
| First second, p50 / p99 ms | 262 and 432 with refusals; 279 / 599 | 15 / 43, 13 / 29, 11 / 28 |
| First 10 s, p99 ms | 565, 800, 511 | 24, 23, 29 |
| Peak resident MiB | 1,814, 1,807, 1,748 | 1,310, 1,285, 1,349 |

On real machines, a build with only the first two sections still had a p50 of 472 ms in its first second. Eight nodes refused parts for up to half a
second, probably because the log entry of a compaction was a file on a busy worker. Such entries now stay in the catalog. In the next run, with
more search nodes and other changes too, the first second had 52 / 126 ms and the first 10 s had 38 / 86.

After a restart from local files, the first second had 6 to 9 / 17 to 80, against 5 to 7 / 11 to 14 (six runs). So no warm-up pass was built: it would find nothing cold here.
Until segments are merged and refitted, a query costs up to 1.45 times as much.
