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
