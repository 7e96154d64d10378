# Reading blobs from a worker's disk

## Problem

In the main job a worker stores 18 GB and has 4 GiB of memory, but every earlier run at the workers' limit had its
blobs in the page cache. With 40% of the bytes from disk, streams moved 4.9 GB/s where raw TCP moved 8.3 to 8.7.

The runs used 48 workers with 1 core and 22 consumers with 2, on a tunnelled network with an MTU of 60,000. Each worker
stored 1.6 GB of 64 KiB blobs, and a file in tmpfs left it about 0.4 GB of page cache. Queries follow Zipf's law, without
blob reuse. Each figure is one run of 10 s, start included, unless stated. CPU time is the whole machine's after the first
2 s, without the 20 to 30% that its host took.

## Roofline

A worker spends 3.2 to 3.5 CPU s/GB on raw TCP, most of it in the tunnel. For 90% of raw TCP, everything else must fit
in about 0.4 s/GB.

| Way to read 64 KiB | CPU s/GB |
| --- | --- |
| Page cache miss: 16 pages to allocate, index, fill and later reclaim (from the table below) | about 4 |
| `O_DIRECT` into a reused buffer, from 8 threads of a script; 1.5 GB/s | 0.4 |

## Options

| Blobs that miss the cache | Disk bytes / sent | GB/s | Worker CPU s/GB | Of that, the node |
| --- | --- | --- | --- | --- |
| Cached at once (`POSIX_FADV_WILLNEED`, as before) | 0.40 | 4.83 | 6.11 | 2.55 |
| Cached at the third miss, else read directly | 0.86, 0.64 | 5.54, 5.95 | 5.19, 5.14 | 1.80, 1.85 |
| Always read directly | 1.07, 1.06 | 6.66, 6.79 | 4.27, 4.20 | 1.09, 1.05 |
| **Cached at the twelfth miss**, with the later changes; 20 s | 0.77, 0.67 | 7.19, 7.13 | 4.04, 4.08 | 1.05, 1.12 |
| For comparison: all blobs in the cache | 0 | 6.86, 6.97 | 4.03, 3.97 | 1.14, 1.09 |

So a direct read costs hardly more than a cache hit here. Blobs are still admitted, because on other machines the disk
is the limit, and a table that fits in memory should end up there. After a reboot that now takes twelve reads of
each blob. The table of misses is sized by the machine's memory, which was ten times the cache in these runs, so it admitted too much.

- **One submission for each reply**, by Linux's native asynchronous I/O: one thread switch and one notification of
  the disk. io_uring was not tried, because containers usually forbid it.
- **`cachestat`** tells a hit from a miss without starting a read. Kernels before 6.5 keep the old path.
- **The direct descriptor is kept** with the pack's other one. Opening it for each blob was 4.5% of a worker's
  profile. Keeping it took the node from 1.05 to 1.10 s/GB down to 0.94 to 0.98.

## Wrong guesses

- That three misses identify a hot blob. A miss costs as much as a dozen direct reads.
- That copying cached blobs beats `sendfile` here. The tunnel's device has no checksum offload, so the kernel copies
  them anyway, which was 13% of a profile. But `pread` and `writev` gave 6.55 GB/s against 6.86.
- That BBR, which the raw TCP sources use, explains their lead. Set on accepted connections, it gave 6.62 against 6.86.

## TLS

rustls writes 64 KiB at a time, and only `sendfile` replies were corked. So each write ended in a small packet. The two
runs have different clients, and the second had lost one worker:

| | Packets for each MB | Worker CPU s/GB | GB/s sent after 2 s | Without TLS |
| --- | --- | --- | --- | --- |
| Uncorked | 29.0 | 4.90 | 6.30 | 6.74 to 7.12 |
| **Corked** | 18.0 | 4.53 | 6.58 | 7.23 |

TLS now reaches 91% of the plaintext stream, and 77% of raw TCP without TLS. TLS's own limit on these machines was
not measured. If TLS added the same 0.5 s/GB to raw TCP, the stream would have 88% of it. The comparison over loopback
in [fetch-scheduling.md](fetch-scheduling.md) was not repeated. These kernels have no kernel TLS.

## Left

Scrubbing reads 2 MiB/s through the page cache, which by the first table costs about 1% of a core.
