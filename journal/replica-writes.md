# Replica writes: hedge to another group, and start writeback early

## Problem

A takedown writes a tiny segment and must be acknowledged in p99 250 ms, with a worker paused and
with packs arriving on the same disks. It may never be acknowledged with fewer copies. Bulk ingest
should reach 70% of the disk's rate.

All figures are from the ignored tests in `crates/pinrank-storage/tests/cluster/benchmark.rs`: 4
workers in one process on 8 cores of a busy virtual machine, loopback, one ext4 disk, and the test
profile (`opt-level = 1`).

## A paused member

Quorum writes would acknowledge fewer copies. Abandoning a group after a timeout fails on a cluster
whose disks are all slow (both reasoned). So the first attempt continues, and after 40 ms a second
one starts on a group without the silent members, under a new file ID. The losers get tombstones in
the commit's transaction, and the silent members become suspect.

| 4 KiB file, 3 replicas, one run | Writes | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| No pause | 40 | 5.0 ms | 5.5 ms | 5.5 ms |
| First write of a pause | 40 | 49.9 ms | 52.1 ms | 53.3 ms |
| The next ten | 400 | 4.5 ms | 50.5 ms | 51.2 ms |

## Small files behind packs

A pack has its own connection, so the remaining queue is the disk's. A worker calls
`sync_file_range` after each 1 MiB, instead of leaving 64 MiB to one fsync. Six alternating pairs of
runs, with 54 to 216 small writes each:

| | p99 of 4 KiB files during an upload, ms | Upload, GB/s to disk |
| --- | --- | --- |
| One fsync at the end | 61, 90, 50, 87, 102, 77 | 0.73, 0.62, 0.96, 0.96, 1.12, 1.26 |
| Early writeback | 17, 15, 34, 45, 46, 66 | 0.70, 0.79, 0.87, 1.22, 1.05, 1.26 |

It lowered the p99 in every pair. We also expected more throughput, and saw none on this fast disk.

## Throughput

| Alternating runs | GB/s to disk | CPU s/GB, writer and workers |
| --- | --- | --- |
| Plain write and fsync, 4 threads | 2.48, 2.69, 1.69 | 0.53, 0.53, 1.26 |
| Upload of 2 packs at a time to 2 replicas | 1.90, 1.77, 1.90 | 1.65, 1.78, 1.58 |
| The same, receiving one chunk while writing the last | 1.94, 2.05, 1.77 | 1.65, 1.44, 1.80 |

The upload's median is 77% of the disk's. While the machine was busier, it was 45 to 68% (1.05 to
1.26 against 1.86 to 2.33 GB/s). Double buffering gained nothing, presumably because the socket's
buffer already overlaps the two, and it doubles the memory, so it was not kept.

The first three pairs of the second table cost 3.8 to 5.9 CPU s/GB. That was not the upload path:
plain writes cost up to 4.9 s/GB too, and both fell once the benchmark reused page cache pages that
it had just freed. The benchmark now warms the page cache first.
