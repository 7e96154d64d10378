# Blob transport and buffers

## Problem

One ordered stream should reach about 7 GB/s on 8 cores at no more than 0.9 CPU s/GB. In the earlier
transport experiments, tuned Flight cost 1.0 CPU s/GB over 4 streams without checksums, and bare TCP
with `sendfile` and CRC-32C 0.59. That leaves no room for another copy or for page faults. So the
blob hop is framed TCP; [fetch-trade-offs.md](fetch-trade-offs.md) compares it with a Flight version.

## Design

A batch's blobs share one allocation, split into one `BytesMut` for each blob and joined again
without a copy. No `unsafe` is involved.

The difficult case is a hedge: two transfers target one blob, and the loser may resume after the
buffer has been recycled. These options were reasoned about, and only the last was built:

| Option | Drawback |
| --- | --- |
| The hedge receives into scratch memory, and copies if it wins | Up to 128 MiB outside the budget |
| Cancel the first transfer before hedging | A wrong hedge discards a nearly finished transfer |
| Both share the region: the one ahead appends, the other discards | A lock for each read. A mismatch may be reported to the wrong worker, which then verifies a good pack |

The worker runs every file access on a blocking thread and returns to the runtime when the socket is
full. Probing the page cache first (`cachestat` or `RWF_NOWAIT`) could save that thread switch, but
depends on the kernel and the file system. It was not tried, and may pay on 1-core workers.

## What each part gains

`time_local_workers` in `crates/pinrank-server/tests/fetch/benchmark.rs`: 16 GiB of 64 KiB blobs
from 8 workers in one process, 8 cores, `opt-level = 1`, glibc's allocator, other cores busy. Each
variant removes one part with a temporary patch, and ran three times. The complete version ran three
times before the variants and three times after, not alternately.

| Variant | GB/s | CPU s/GB |
| --- | --- | --- |
| Complete | 7.9 to 10.2 | 0.70 to 0.86 |
| Buffers not recycled | 3.2 to 3.7 | 1.42 to 1.45 |
| `pread` and `write` instead of `sendfile` | 4.9 to 5.5 | 1.24 to 1.31 |
| Buffers allocated on admission, not at the first read | 6.6 to 7.4 | 0.76 to 0.83 |
| No `TCP_CORK` | 6.4 to 8.2 | 0.82 to 0.86 |
| No `POSIX_FADV_WILLNEED` | 8.4 to 9.8 | 0.71 to 0.75 |
| Complete, empty page cache | 1.48 to 1.79 | 1.53 to 1.90 |
| No `POSIX_FADV_WILLNEED`, empty page cache | 1.32 to 1.41 | 2.05 to 2.27 |

We expected more from the prefetch advice. Here 16 requests share one disk, which probably gives it
queue depth already. [fetch-disk-reads.md](fetch-disk-reads.md) measures workers with their own disks.
