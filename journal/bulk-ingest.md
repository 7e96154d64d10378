# Bulk ingest

## Problem

An import reached about half of the disk's rate ([import-export.md](import-export.md)), and the target is 70%. The
client, the nodes and the kernel's writeback share 8 cores, so CPU time is part of the limit.

## Changes

Builds of `pinrank` alternated three times under `benchmarks.fetch ingest --rows 30000 --runs 1`, on an idle guest.
The Python package was that of 2c11413 throughout, so its columns omit the client's part of c85298d.
Cells are GB/s as median (range), and then CPU s/GB.

| Build | Plain files | Package, 1 stream | 4 streams | `pinrank import` |
| --- | --- | --- | --- | --- |
| fa29588, before | 2.08 (1.91 to 2.53) | 1.68 (1.68 to 1.78), 1.96 | 1.91 (1.64 to 1.98), 2.19 | 1.11 (1.09 to 1.16), 3.61 |
| 76a1bd7: eight busy chunks in the memory of four jobs, concurrent progress fsyncs, no short last chunks | 2.03 (1.84 to 2.67) | 1.65 (1.50 to 1.86), 2.06 | 2.08 (1.62 to 2.19), 2.08 | 1.42 (1.19 to 1.53), 3.32 |
| c85298d: blobs are written from the received buffers | 2.12 (1.99 to 2.23) | 1.42 (1.39 to 1.50), 1.73 | 1.88 (1.53 to 2.20), 1.80 | 1.57 (1.28 to 1.62), 2.76 |

The first change gives the import 28%. The second saves 13 to 17% of the CPU time and gives the import 11%, but
**one stream was slower in all three rounds**, by 14% in the median. We did not find why.

With `--rows 20000 --replicas 2`:

| Build | Plain files | Package, 1 stream | 4 streams | `pinrank import` |
| --- | --- | --- | --- | --- |
| c85298d | 1.16 (1.07 to 1.28) | 0.85 (0.77 to 1.02), 4.27 | 0.92 (0.90 to 1.17), 4.17 | 0.80 (0.71 to 0.84), 5.21 |
| d3abceb: a writer's own replica needs no connection | 1.17 (1.04 to 1.29) | 0.73 (0.71 to 0.87), 4.55 | 0.91 (0.88 to 0.98), 3.72 | 0.82 (0.77 to 0.98), 4.58 |

It saves about 11% of the CPU time of concurrent writers, and gains no throughput.

## What remains

The import reached 74% of the disk above, but 48% in the run of benchmarks-0.1.0.md, which had more rows and a
later commit. So it does not meet the target reliably. It costs 1 to 1.4 CPU s/GB more than the package, which starts
from Arrow batches in memory and not from Parquet. Direct I/O and reading Parquet pages without a copy were not tried.

## Many small workers

Workers with one core and 4 GiB generated their own share of the rows, with 64 KiB blobs and two copies. Each column is one run, on
different machines. The changes went in together, and the first run had only one search node, so their separate gains are unknown.

| | Before | After |
| --- | --- | --- |
| Workers; search cores | 100; 8 | 250; 16 |
| GB and commits of each loader | 1.3 in 4 | 1.06 in 1 |
| Seconds until a loader's rows were committed: least, median, most | 88, 120, 131 | 29, 39, 48 |
| MB/s to a worker's disk while it loaded | about 32 to 40 | 60 |
| Idle share of its core | 0 | 25 to 42% |
| Largest worker, MiB | 1,182 | 536 |
| Streams that a client abandoned after a ping took 2 s | 14 or more | 0 |
| MB on each disk: least, median, most | not recorded | 1,590, 2,021, 2,355 |

1. **Random workers.** Every row crossed the network once more, at about 7 CPU s/GB for both ends, and the workers received
   unequal numbers of streams. A client can now name the worker on its own machine.
2. **The page cache.** Clearing new pages was 30% of a worker's profile, and its host took 28% more, probably to back them. Once a
   disk holds a quarter of the machine's memory, whole chunks are copied to one aligned buffer and written directly. Below that limit a table
   stays cached, as before. Only the second half of the second run was above it. CPU time with steal fell from 13.2 to 10.0 s for each GB stored
   between two 10 s samples, which lie mostly below and mostly above the limit.
3. **All commits at once.** Four streams of each loader ended together, and then the workers were idle for a minute while the one search node
   loaded 4 segments a second. A loader now sends a limited number of streams, and starts the next as soon as one has sent its last row. The
   second run had one stream for each core. That left the core partly idle, so the limit is now two, **which has not run on such machines**.

At 10 CPU s/GB, a worker cannot store more than 100 MB/s, so 20 GB take at least 200 s. About 70% of that is by estimate the one
copy that it sends and the one that it receives.
