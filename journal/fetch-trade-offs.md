# Fetch trade-offs

## Method

Commit `318fb85` has a switch for each alternative, and the next commit removes them. There,
`python -m benchmarks.fetch.variants 0:: 0:FlightHop:` alternates variants on one running cluster.

Unless stated otherwise: a release build, 4 nodes and the Python client on the same 8 cores, 50,000 rows
of 64 KiB in ext4's page cache, 50 x top 1,000, and the median (range) of 3 runs. Builds saturated the other
24 cores and shared the memory bandwidth, so differences under 10% are weak evidence.

The 400-worker figures are from `time_many_workers` in `crates/pinrank-server/tests/fetch/benchmark.rs`
(one process, `opt-level = 1`, 3 replicas, 3 consecutive runs on the busy cores). Their throughput was too
noisy to report.

## Transport and requests

| Variant | GB/s | CPU s/GB |
| --- | --- | --- |
| Framed TCP, requests by worker of 1 MiB, fullest replica | 6.62 (6.61 to 7.01) | 0.85 (0.83 to 0.86) |
| Flight for the blob hop | 3.64 (3.21 to 3.73) | 1.81 (1.79 to 1.87) |
| Tasks by rank range | 6.43 (5.91 to 6.99) | 0.89 (0.83 to 0.91) |
| Random replica | 6.89 (6.72 to 7.26) | 0.84 (0.82 to 0.86) |
| Requests of 2 MiB | 6.87 (6.67 to 6.95) | 0.79 (0.78 to 0.80) |

| 400 workers | Blobs a request | CPU s/GB | Blobs a request, 1 GB/s consumer | CPU s/GB |
| --- | --- | --- | --- | --- |
| **By worker, fullest replica** | 14.9 | 0.87 to 1.08 | 11.2 | 1.21 to 1.48 |
| By worker, random replica | 8.6 | 1.06 to 1.34 | 5.8 | 1.56 to 1.73 |
| By rank range | 1.1 | 3.59 to 3.66 | 1.2 | 3.57 to 4.04 |

- **Flight against framed TCP.** The Flight side had 1 MiB frames, 256 KiB messages, CUBIC, a connection
  for each running request, and tonic's codec. Framed TCP needs half the CPU time. About half of that gain
  is `sendfile`: on tmpfs, framed TCP cost 0.85 CPU s/GB with it and 1.35 without, and Flight 1.82.
- **Rank range against worker.** On the rank-range side, each 4 MiB batch sends its own requests. That is
  level with 4 workers, and costs almost four times the CPU with 400.
- **Replica choice.** Queuing a blob where the next request is closest to full saves 42% of the messages
  with 400 workers, and changes nothing with 4.
- **Request size.** 2 MiB saves 7% of the CPU time. It also halves the number of concurrent requests, which
  a client of slow workers needs (reasoned, not measured). So only long queues get it.

## Narrow columns: search nodes against fetch workers

The fetch-worker side was emulated, not built: `benchmarks/fetch/column_source.py` in that commit stores a
200-byte record either as a narrow column or as a blob. The emulation omits the decoding of records into
columns. It includes the lease that any read from workers needs. 100,000 rows on tmpfs:

| Source | One top 50, ms | CPU ms | 500 x top 1,000, ms | CPU ms |
| --- | --- | --- | --- | --- |
| **Search nodes** | 3.2 (2.8 to 3.7) | 5.5 (5.3 to 6.3) | 328 (264 to 847) | 770 (690 to 1,380) |
| Fetch workers | 9.0 (7.3 to 10.6) | 14.0 (12.0 to 16.1) | 434 (430 to 511) | 2,210 (2,190 to 2,360) |

Commit 45504eb then added the decoding, in the Python client, and checked that both sides return equal columns.
With records of 64 bytes on an idle machine, 5 runs:

| Source | One top 50, ms | CPU ms | 500 x top 1,000, ms | CPU ms |
| --- | --- | --- | --- | --- |
| **Search nodes** | 2.0 (1.8 to 2.4) | 3.6 (3.4 to 4.4) | 154 (111 to 267) | 550 (400 to 750) |
| Fetch workers | 7.5 (6.2 to 9.0) | 12.9 (10.6 to 14.4) | 384 (357 to 426) | 2,360 (2,140 to 2,470) |

A record stored next to its image would cost a batch no extra read. That was only modelled: it would save
about 1.5 of the 55 µs of CPU time that a 64 KiB row costs, and leave editors with the slower path.

## Fetching a repeated blob once

A slot whose blob is already in the window got a copy when that blob was verified. Queries are a topic's
vector plus 30% noise, and topics follow Zipf's law.

| Queries | Every blob fetched: GB/s, CPU s/GB | Fetched once: GB/s, CPU s/GB |
| --- | --- | --- |
| Independent | 6.62 (6.61 to 7.01), 0.85 | 6.88 (6.66 to 7.14), 0.87 |
| Zipf topics | 6.85 (6.79 to 7.15), 0.85 | 6.79 (6.79 to 7.01), 0.82 |
| Four consecutive queries for each topic | 6.72 (6.41 to 7.51), 0.85 | 9.11 (8.58 to 9.52), 0.56 |

The window holds under four queries, so popularity alone gives almost no repeats. Only batches that are
sorted by similarity gain, by 36%. It was removed, because it breaks the invariant that each unfilled slot
has a job, and takes nested locks. On a real network bytes are the limit, so [blob-reuse.md](blob-reuse.md) builds it again.

## Small blobs

200,000 blobs of 1 KiB, 500 x top 1,000:

| Variant | GB/s | CPU s/GB |
| --- | --- | --- |
| One `sendfile` each | 0.83 (0.75 to 0.89) | 7.27 (6.91 to 8.03) |
| **Copied into one buffer** | 0.89 (0.85 to 0.99) | 6.29 (5.78 to 6.76) |
| Also prefetch advice only after an `RWF_NOWAIT` miss | 0.81 (0.71 to 1.06) | 6.13 (5.37 to 6.17) |

We expected `sendfile` to be most of the cost, and it was 13%. The probe was within the noise and was
removed. The rest, 6 µs a row, is flat: no function has more than 7%.

## TLS

We guessed that rustls's small socket reads were the cost, and put a 64 KiB buffer under it. Whole builds
without and with the buffer alternated three times (medians of 3 runs, 10,000 rows on tmpfs): 3.69, 3.40 and
2.92 GB/s without, and 3.36, 3.37 and 2.68 with, all at 1.8 to 2.1 CPU s/GB. The buffer was removed. Encryption
and decryption are 8% of a profile, and copies 23%. Kernel TLS with `sendfile` was not tried.

## Plan blocks ahead of the window

The next block was requested only when the last one had been admitted, so the window drained during the
call, and requests shrank with it. It is now requested one block earlier. On one machine, where the call
takes milliseconds, that gains nothing measurable (1 KiB blobs: 0.81 against 0.80 GB/s). It is kept for
clusters in which a block waits for ranking; that gain was not measured.

## What remains

In a profile of 64 KiB rows, the client's receive copy is 16% of the CPU time and its CRC-32C 3%. The
workers' kernel time is 42%, of which 10 points are thread switches, and their user time 14%. Sending
from the runtime's threads could save those switches, but a cold read would then block editors' calls.
It was not tried. With a cold page cache, workers read 1.05 bytes from the disk for each distinct byte sent.

The first comparisons with Lance ran on tmpfs and gave 2.6x and 2.5x, at 0.95 and 1.08 CPU s/GB. On ext4 they
gave 3.9x and 3.0x, at 0.68 and 0.70. Page lookups were 10% of a tmpfs profile and 4% of an ext4 one, but the
row count and the machine's other load differed too, so the file system's share of that gap is not established.

A node's resident memory grew by up to 650 MiB during one 328 GB stream. It is a plateau, mostly of memory that
the allocator keeps; see scaling-faults.md.
