# Baseline

The main job first passed at commit `7735d6028a08fd9eed9dec3eb7439fdd6655e817`, tagged `baseline`.

```sh
cargo build --release --workspace
taskset -c 24-31 target/release/pinrank-bench main-job --temp-dir /dev/shm
```

Eight node processes with all roles, the embedded catalog and a directory store hold 200,000 rows of 128
dimensions with distinct 64 KiB blobs. One batch reads the top 1,000 rows of 500 queries with all columns
(32.8 GB of blobs), while 1,000 rows are ingested every 2 s and 10 takedowns land each second. One node is
paused for 2 s and another is killed. Every row and every blob byte is checked, and the oracle recomputes
all 500 queries. The last line of the output is `main job passed: N s per batch, N GB/s`.

The nodes and the client shared 8 cores of a 32-core AMD EPYC virtual machine. Compilers saturated the
other 24 cores, and the runs differ by 46%. To compare a later commit, run both alternately on one machine
instead of using these figures. The store was on tmpfs, so no disk was read and fsync cost nothing.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Batch, s | 5.89 | 6.96 | 8.58 |
| Throughput, GB/s | 5.62 | 4.75 | 3.86 |
| First row, ms | 121 | 87 | 101 |
| Longest gap in the stream, ms | 106 | 115 | 209 |
| Server core-seconds | 23.7 | 27.5 | 29.2 |
| Client core-seconds, checks included | 14.9 | 17.1 | 16.7 |
| Client peak memory, MiB (limit 512) | 355 | 357 | 391 |
| Largest node's peak memory, MiB | 776 | 779 | 895 |
| Takedown p99, ms | 143 | 171 | 150 |
| Ingest commit p50, ms | 305 | 423 | 559 |
| Load of 13.2 GB, s | 6.0 | 7.3 | 11.2 |
| Wrong answers and failed requests | 0 | 0 | 0 |

A weakness of this commit that these runs did not hit: a smaller run (`--rows 20000 --queries 50`) had a
gap of 2,087 ms, the whole pause, and a delete in `pinrank demo` took 2.0 s. The likely cause, from reading
the client: a call whose own coordinator is paused waits for a 2 s ping timeout before it moves.
