# The benchmark runs of release 0.1.0

Every run behind that release's figures, with the traffic that is now `--profile baseline`. Current figures are in
docs/benchmarks.md.

## Cluster benchmarks

The [mixed load](../docs/development/load-testing.md) on small virtual machines (AMD EPYC, 4 GiB a core). Their network is
tunnelled through each machine's own CPU, round trips take 2 ms or more, and speeds differ by up to a
factor of 2 between machines. Each figure is from one run, of commit 25ead31 on 509 machines and of two
builds between d32e34d and 87fddc3 on 58.

Each row has 128 dimensions and its own stored 64 KiB blob, in **two** durable copies. Editors send 2,640
searches a second, beside 5 takedowns a second, a commit every 10 s, compaction and garbage collection.
The vectors are `archive` unless stated. Their shoots are adjacent rows, which halves the time of a scan
pass against random vectors.

| Machines × cores | 58 machines, 5M rows | 509 machines, 50M rows |
| --- | --- | --- |
| Fetch workers | 37 × 1 | 370 × 1 |
| Search nodes | 6 × 4, in 2 groups | 66 × 4, in 3 groups |
| Coordinators, shared by all clients | 3 × 4 | 6 × 6 |
| etcd 3.4.16 | 3 × 2 | 3 × 4 |
| Clients: batch jobs, editors, writer | 6 × 3, 2 × 3, 1 × 2 | 60 × 3, 3 × 4, 1 × 3 |
| `--search-memory` | 2300MiB | 2500MiB |
| Load time | 225 s | 334 s, for 3.3 TB |

```sh
pinrank host start --insecure ... -- --replicas 2 --retain-versions 6 --retain-seconds 0 \
    --search-memory 2500MiB
pinrank-bench load --rows 50000000 --shard I/370   # on each worker, which is a coordinator meanwhile
RUN="pinrank-bench run --rows 50000000 --start-at TIME --duration SECONDS --output run.bench"
$RUN --batch-jobs 1 --oracle-samples 3             # on each batch client
$RUN --editor-rate 840 --oracle-samples 24         # on each editors' client
$RUN --editor-rate 120 --ingest-interval 10 --takedown-rate 5 --monitor   # on the writer
pinrank-bench report results --clock-tolerance-ms 20 --csv seconds.csv
```

### 50 million rows on 509 machines

**This cluster does not meet the whole target.** The fault run lasted 170 s. It began without a warm-up,
while all workers restarted and extra searches and raw TCP competed for up to 13 s, and five batch clients
at first had no route to many workers. The second run followed for 60 s, without the killed nodes. All
60 batches of a run start at once.

| | Target | Fault run | Second run | Met |
| --- | --- | --- | --- | --- |
| Batches an hour | 2,600 | 1,715 | 1,840 (16.9 GB/s) | no |
| Share of raw TCP | 80% | | 100% | yes |
| Batch p95 | 100 s | 150 s, of the 55 completed | | no |
| First row p95 | 2 s | 3.7 s | 1.5 s | once warm |
| Failed batches | 0 | 3, on the clients without routes | 0 | with a working network |
| Slowest job / median job | 70% | 80% without those clients | 78% | yes |
| Editors' p50 | | 32 ms | 28 ms | |
| Editors' p99 in each 60 s | 100 ms | 14,934 refused in the first 11 s; **124 ms** in the second minute | 792 ms | no |
| Takedown p50; p99 | p99 250 ms | 102; 696 ms | 128; 649 ms | no |
| Memory of a search node; coordinator; worker | 3 GiB | 2.5; 1.0; 0.2 GiB | the same | yes |
| Server core-seconds a batch, editors' share included | | 367 | 327: search 254, fetch 61, coordinators 12 | |

| Fault | Effect |
| --- | --- |
| A worker paused for 2 s; a worker killed; a search node killed | No failed search, and no loss of throughput |
| The etcd leader killed | No failed request; a p99 of 2.9 s in that second, and a takedown waited 1.7 s |
| A coordinator's outgoing packets dropped, for the last 3 s | No failed request; a p99 of 436 ms in that second |

![Editors' latency and batch throughput through five faults](images/faults.png)

**No answer was wrong.** All 85 million rows were checked for snapshot, order, count, uniqueness,
filter, score bits and liveness, all 56 million blobs byte for byte, and 520 queries by brute force.

The network limits batches: 2,600 an hour need 23.7 GB/s. The simultaneous start of 60 batches delays
searches and takedowns by up to 2 s during its first 11 s, which decides the second run's tails. After
that, the p99 of the median second is 76 to 80 ms. Random vectors were measured only on 58 machines.

### 5 million rows on 58 machines

These runs are shorter than a batch, so rates come from the bytes received. No request failed, except
with `OVERLOADED` where stated. No answer was wrong, with the same checks and 74 queries of each run
recomputed. No node exceeded 2.7 GiB.

| Condition | Seconds | Batches, GB/s | Slowest job / median | First row p95, ms | Longest gap, ms | Editors' p50 / p99, ms | Takedown p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No fault | 60 | 2.58 (97% of raw TCP) | 74% | 588 | 199 | 22 / 61 | 191 |
| Uniformly random vectors | 50 | 2.43 (97%) | 89% | 383 | 167 | 24 / 71 | 182 |
| Workers and search nodes: one each paused, cut off and killed | 62 | 2.51 | 94% | 491 | 301 | 19 / 65 | 252 |
| A worker paused for 2 s, beside 12 stalled consumers | 20 | 2.51 | 89% | 178 | 141 | 20 / 115 | 171 |
| A search node restarted, then a coordinator cut off for 7 s | 40 | 2.54 | 97% | 270 | 183 | 27 / 178 | 197 |
| 7,920 searches/s: 7,822 answered, the rest `OVERLOADED` | 20 | 2.61 | 78% | 281 | 221 | 61 / 247 | 166 |
| 20,000 searches/s: 9,220 answered, the rest `OVERLOADED` | 15 | 2.54 | 80% | 308 | 205 | | 207 |

The 115 ms come from the first second, in which 18 streams opened; later seconds had at most 63 ms. The
178 ms come from the 9 s after the search node's restart; cutting off the coordinator had no visible
effect.

### Scaling

![Throughput of a batch job and of raw TCP at several cluster sizes](images/scaling.png)

A job receives a third less on 509 machines than on 58, as does raw TCP. The older build's runs are in
[the journal](full-scale.md).

## Search benchmarks

Exact top-K through the Python client and a running `pinrank cluster up`, IDs and scores only. The
client, the cluster and FAISS share 8 vCPUs of an AMD EPYC guest.
[exact-search.md](../docs/design/exact-search.md) times the scanner alone.

One shared host, of family 25, changed its speed by a factor of two for both engines. Its figures are
labelled *fast* or *slow*: FAISS took about 1.1 s or 2.5 s for the same batch. A second host was of *family 26*.

| Workload, 4M rows, one node | Target | Fast | Slow | Family 26 |
| --- | --- | --- | --- | --- |
| 500 x top 1,000, random | 6x FAISS | 4.5x, 5.2x: missed | 6.6x | 4.5x: missed |
| 500 x top 1,000, SIFT | 12x | 8.2x, 9.5x: missed | 9.7x: missed | 9.1x; 5.6x to 6.7x in three shorter series: missed |
| 1 x top 50, random | 4x | 5.4x, 5.6x | 4.8x | 5.5x |
| 1 x top 50, SIFT | 3x | 2.4x, 2.6x: missed | 2.2x: missed | 2.6x: missed |
| 2,000 separate searches a second | p99 of 100 ms | 25 to 27 ms | Above capacity: missed | 53 to 74 ms |

### Running them

```sh
cargo build --release --workspace && export PATH=$PWD/target/release:$PATH
pip install ./python -r benchmarks/requirements.txt
taskset -c 0-7 benchmarks/search/run peers --runs 5

# The real data sets, from Debian packages and the MiniLM model:
benchmarks/datasets/download_packages.sh packages
python -m benchmarks.datasets.collect_photographs packages photographs
python -m benchmarks.datasets.generate_sift photographs data
python -m benchmarks.datasets.generate_text packages data
taskset -c 0-7 benchmarks/search/run peers --runs 5 --dataset sift --data-directory data
```

Engines alternate after one untimed run. Every row's score bits, order, uniqueness and filter are
checked, up to 8 queries of each search are compared with float64 brute force, and FAISS must agree on
every query. Times are milliseconds a request: the median, with the range of the runs.

### Against FAISS

The peer is the faster of faiss-cpu 1.16.1's flat and Panorama indexes, with one shard for each core.
Panorama is timed only on single queries. Random and SIFT have 4M rows of 128 dimensions. Each row
summarizes five runs.

| Request | Rows | Host | FAISS | `--nodes 1` | `--nodes 4` | Speedups |
| --- | --- | --- | --- | --- | --- | --- |
| 500 x top 1,000 | Random | Fast | 1,118 (1,090-1,299) | 250 (218-353) | 255 (235-378) | 4.5, 4.4 |
| | | Fast | 1,063 (1,055-1,065) | 204 (203-206) | 217 (212-222) | 5.2, 4.9 |
| | | Slow | 2,566 (2,010-2,642) | 391 (368-445) | 418 (409-451) | 6.6, 6.1 |
| | | Family 26 | 1,187 (1,121-1,405) | 262 (223-288) | 306 (285-319) | 4.5, 3.9 |
| | SIFT | Fast | 1,130 (1,123-1,143) | 118 (112-147) | 126 (121-148) | 9.5, 9.0 |
| | | Fast | 1,112 (1,107-1,154) | 135 (111-148) | 134 (126-147) | 8.2, 8.3 |
| | | Slow | 2,441 (2,336-2,776) | 252 (217-294) | 259 (248-274) | 9.7, 9.4 |
| | | Family 26 | 1,232 (1,175-1,240) | 136 (124-186) | 205 (147-344) | 9.1, 6.0 |
| | Text | Slow | 551 (498-598) | 69 (64-79) | 94 (82-97) | 7.9, 5.9 |
| | Random, AVX2 | Slow | 2,627 (2,234-3,306) | 939 (879-971) | | 2.8 |
| 1 x top 50 | Random | Fast | 22.8 (22.2-26.4) | 4.3 (4.1-4.6) | 4.5 (4.4-4.8) | 5.4, 5.0 |
| | | Fast | 21.4 (20.7-26.8) | 3.8 (3.6-6.2) | 4.3 (3.8-5.6) | 5.6, 5.0 |
| | | Slow | 34.5 (25.8-39.4) | 7.2 (6.7-8.7) | 8.4 (7.5-9.5) | 4.8, 4.1 |
| | | Family 26 | 32.8 (28.8-36.3) | 6.0 (5.6-7.0) | 6.2 (5.8-7.3) | 5.5, 5.3 |
| | SIFT | Fast | 7.0 (6.7-7.3) | 3.0 (2.7-3.1) | 3.2 (3.0-3.4) | 2.4, 2.2 |
| | | Fast | 6.4 (6.1-6.4) | 2.4 (2.4-2.5) | 2.7 (2.6-2.8) | 2.6, 2.4 |
| | | Slow | 14.7 (13.5-18.9) | 6.6 (5.9-8.1) | 8.0 (6.6-8.3) | 2.2, 1.8 |
| | | Family 26 | 11.8 (11.3-12.9) | 4.5 (4.2-4.8) | 4.7 (4.6-5.5) | 2.6, 2.5 |
| | Text | Slow | 2.7 (2.6-2.8) | 2.1 (1.4-2.2) | 2.5 (1.9-2.6) | 1.3, 1.1 |
| | Random, AVX2 | Slow | 44 (35-48) | 10.0 (9.9-10.1) | | 4.4 |

Text is a small set of sentence embeddings on which nothing was tuned. Round trips dominate its single
queries, whereas FAISS runs inside the client. `PINRANK_KERNEL=avx2` restricts both engines to AVX2
(three runs). On the slow host, 10 to 19 ms of a batch and 1.1 to 1.7 ms of a single query are spent
outside the scan.

### Concurrent requests

`run concurrent --rates RATE` has `pinrank-bench` send separate top-50 searches over 4M random rows for
10 s, with filters of 1% to 100%, 5 takedowns a second and a 1,000-row commit every 2 s. 2,000 searches
a second are 1,000 million row-query pairs a second for each core. Cells give the range of three runs
(two at 3,300 and 10,000). The excess is refused, and p99 is undefined once that is over 1%.

| Host | Offered a second | `--nodes 1`: answered | p99, ms | `--nodes 4`: answered | p99, ms | Takedown p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Fast | 2,000 | All | 25-27 | All | 34-40 | 29-36 |
| | 3,300 | 3,250-3,296 | 114-115 | 3,199-3,221 | | 31-41 |
| | 10,000 | 3,485-3,500 | | 3,272-3,289 | | 33-45 |
| Slow | 1,000 | All | 39-65 | All | 56-100 | 41-61 |
| | 1,400 | All | 72-140 | All; once 1,323 | 183-189 | 42-58 |
| | 2,000 | 1,579-1,840 | | 1,230-1,729 | | 52-268 |
| | 6,000 | 1,577-1,694 | | 1,482-1,624 | | 46-70 |
| Family 26 | 2,000 | All | 53-74 | All | 121-136 | 61-77 |

At three times its capacity, a cluster on the fast host answers at its best rate. On the slow host, the
median run keeps 92% (one node) and 91% (four) of the best run's rate, and the worst 86%.

### Commits and compaction

`run commits --rates 500 --seconds 20` adds commits of 15,000 rows and 5 takedowns a second. Eight commits
start a compaction. Each cell has three runs, as the median / maximum over the seconds' p99 in ms.

| Commits | `--nodes 1` | `--nodes 4` |
| --- | --- | --- |
| None | 25 / 114, 18 / 24, 11 / 73 | 19 / 28, 26 / 80, 12 / 14 |
| Every 2 s | 40 / 171, 20 / 27, 16 / 26 | 27 / 675, 27 / 55, 14 / 26 |
| Every 0.5 s | 39 / 140, 18 / 27, 23 / 107 | 48 / 183, 31 / 43, 19 / 34 |

Writes share the cores, and raise the typical p99 by up to 29 ms. Some runs without writes also have a slow
second, but the 675 ms is unexplained.

### Other workloads

`--nodes 1` on the slow host, 4M random rows unless stated, three runs.

| Suite | Case | 500 x top 1,000 | 1 x top 50 |
| --- | --- | --- | --- |
| `filters` | No filter | 373 (363-377) | 6.1 (5.9-6.7) |
| | 0.1% match | 78 (49-96) | 1.9 (1.7-1.9) |
| | 1% match | 59 (58-73) | 2.3 (2.3-2.4) |
| | 15% match | 110 (104-120) | 5.9 (5.8-6.2) |
| | 90% match | 329 (311-334) | 7.2 (6.9-7.2) |
| | 30% deleted, compaction on | 263 (263-287) | 6.2 (5.9-7.1) |
| `queries` | K = 1 | 287 (285-301) | 6.2 (6.0-6.3) |
| | K = 100,000 (20 queries; 1 query) | 359 (339-370) | 52 (47-54) |
| | Queries from another distribution | 333 (320-364) | 6.7 (6.5-6.8) |
| | The nearest 10% filtered out | 521 (515-521) | 18.1 (16.9-18.2) |
| `queries --dataset sift` | K = 1 | 78 (78-79) | 4.5 (4.2-4.6) |
| | K = 100,000 (20 queries; 1 query) | 331 (323-370) | 41 (31-45) |
| | Queries from another distribution | 365 (354-387) | 14.1 (14.1-14.2) |
| | The nearest 10% filtered out | 449 (438-452) | 10.2 (9.7-10.9) |
| `duplicates` | 30% copies, in tie groups of 12,000 | 348 (340-368) | 5.8 (5.8-6.2) |
| | The same, each result one tie group | 498 (497-524) | 7.3 (7.2-7.4) |
| `shape` | `--rows 2000000` | 226 (205-240) | 3.9 (3.9-4.4) |
| | `--rows 20000000` | 1,516 (1,439-1,601) | 19.4 (19.2-19.8) |
| | `--rows 1000000 --dimension 512` | 379 (377-380) | 16.7 (16.5-16.9) |
| | `--rows 1000000 --dimension 768` | 554 (543-566) | 22.4 (21.5-22.7) |

At 128 dimensions, a search node holds 732 bytes a row at both 2M and 20M rows: 528 of columns, 200 of
scan structures and 4 others.

## Fetch benchmarks on one machine

Four nodes and the client share 8 cores of an otherwise idle AMD EPYC (family 26) virtual machine, over loopback,
with checksums on. Its host has other tenants. Unless stated otherwise, each figure is the median (range) of
3 runs, and data is in ext4's page cache. CPU time covers all processes.

Blobs are distinct, random and stored. Queries are random and new in each run, so rows are equally popular.
The consumer checks every row's ID and blob prefix against a separate ranking, and a checksum of one whole
blob in each batch.

```sh
pip install ./python --requirement python/requirements-dev.txt
cargo build --release && export PATH=$PWD/target/release:$PATH OPENBLAS_NUM_THREADS=1
taskset -c 0-7 python -m benchmarks.fetch ARGUMENTS   # stores up to 13 GB under TMPDIR
```

### Beside Lance

One ordered result of 100 x top 1,000 rows of 64 KiB. The readers alternate in one run. Lance 15.0 is served
by six Flight processes and is given the ranking; pinrank's time includes ranking. The client has
pyarrow 27.0. The arguments are `peers --rows 50000 --runs 5`, in the environment in which Lance is fastest:

```sh
export LANCE_USE_LITE_SCHEDULER=1
export GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864:glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold=4294967296
```

| Store | Reader | GB/s | CPU s/GB | Against Lance |
| --- | --- | --- | --- | --- |
| ext4 | `pinrank` package | 9.62 (9.25 to 11.08) | 0.72 (0.66 to 0.78) | 4.1x |
| | Stock pyarrow, 6 connections | 3.49 (3.00 to 3.58) | 1.96 (1.92 to 2.23) | 1.5x |
| | Stock pyarrow, 1 connection | 2.17 (2.00 to 2.72) | 2.22 (1.76 to 2.32) | 0.92x |
| | Lance, 6 connections | 2.35 (2.12 to 2.42) | 3.07 (3.01 to 3.45) | |
| tmpfs | `pinrank` package | 8.68 (8.24 to 10.29) | 0.80 (0.70 to 0.89) | 4.0x |
| | Stock pyarrow, 6 connections | 3.35 (3.27 to 3.58) | 2.10 (1.97 to 2.18) | 1.5x |
| | Stock pyarrow, 1 connection | 2.27 (2.10 to 2.34) | 2.15 (2.07 to 2.29) | 1.04x |
| | Lance, 6 connections | 2.19 (2.08 to 2.27) | 3.28 (3.22 to 3.54) | |

A repeat on ext4 gave 4.0x, 1.5x and 1.06x.

### Other streams into the package

| Case | Arguments | GB/s | CPU s/GB | First row, ms |
| --- | --- | --- | --- | --- |
| 500 x 1,000 rows of 64 KiB (32.8 GB) | `stream --rows 50000 --queries 500` | 9.09 (8.63 to 9.29) | 0.79 (0.77 to 0.83) | 20 (18 to 31) |
| 1 KiB blobs | `stream --rows 200000 --queries 1000 --blob-bytes 1024` | 0.99 (0.85 to 1.03) | 6.93 (6.69 to 8.08) | 16 (13 to 19) |
| 200 KB blobs | `stream --rows 15000 --queries 30 --blob-bytes 200000` | 11.15 (10.96 to 12.09) | 0.62 (0.57 to 0.64) | 19 (18 to 20) |
| 5 MB blobs | `stream --rows 1000 --queries 2 --blob-bytes 5000000` | 7.13 (6.38 to 8.59) | 0.68 (0.62 to 0.73) | 22 (12 to 22) |
| TLS | `tls --rows 20000 --queries 50` | 3.67 (3.65 to 3.88) | 1.85 (1.77 to 1.86) | 16 (12 to 27) |
| Empty page cache, one virtual disk | `cold --rows 40000 --queries 8` | 1.27 (1.26 to 1.58) | 2.21 (2.16 to 2.33) | 44 (37 to 48) |
| No disk cache, MinIO on tmpfs and the same cores | `s3 --rows 10000 --queries 5` | 0.20 (0.19 to 0.20) | 35 | 80 (80 to 143) |
| The same with an empty disk cache (range of 4 runs) | `s3-cache --rows 10000 --queries 5` | 0.14 to 0.31 | 25 to 52 | 286 to 621 |
| The next search | The same | 3.2 to 4.7 | 1.2 to 1.7 | 13 to 22 |

Without a disk cache, each blob is one S3 request: about 3,000 a second here.

### Bulk ingest

`ingest --rows 50000` writes 3.3 GB of blobs durably. The reference is eight threads that write and fsync as
many copies as plain files on the same disk. The target is 70% of that. No node exceeded 640 MiB.

| Writer | Directory store, GB/s | Share | `--replicas 2`, GB/s | Share |
| --- | --- | --- | --- | --- |
| Plain files | 2.44 (2.13 to 3.08) | | 1.06 (1.02 to 1.21) | |
| Package, 4 streams | 1.99 (1.89 to 2.00) | 82% | 0.94 (0.82 to 1.11) | 89% |
| Package, 1 stream | 1.39 (1.27 to 1.51) | 57% | 0.76 (0.74 to 0.96) | 72% |
| `pinrank import` of Parquet | 1.17 (1.13 to 1.33) | 48% | 0.73 (0.67 to 0.93) | 69% |

### Without blobs

`narrow --rows 2000000 --blob-bytes 8 --queries 500`, on tmpfs. This suite counts rows without checking them.

| Request | ms |
| --- | --- |
| 500 x top 1,000, IDs and scores | 151 (144 to 178) |
| 500 x top 1,000, narrow columns | 319 (288 to 432) |
| Scan of 2,000,000 rows, narrow columns | 494 (344 to 542) |
| Update of 200,000 rows, which rewrites them with their vectors | 1,005 (965 to 3,257) |
| Delete of 200,000 rows | 30 (24 to 33) |

### Paused nodes

`pauses --rows 30000 --queries 200` pauses each node, with all its roles, for 2 s in turn.

| Longest in each of 3 runs | ms |
| --- | --- |
| Gap in a stream | 48, 50, 54 |
| Top-50 search | 78, 83, 101 |
| Delete of one row | 140, 133, 121 |

### Concurrent jobs

`sharing --rows 30000` runs six batch jobs.

| Stalled consumers beside them | GB/s in all | Slowest job / median job |
| --- | --- | --- |
| 0 | 9.83 (9.03 to 11.49) | 94% (84 to 95) |
| 24 | 8.62 (7.80 to 10.30) | 97% (93 to 97) |

### Memory

The consumer stalls for 2 s after its first batch and then reads the rest. One run each. Resident memory
includes what the allocator keeps after it is freed.

| Result | Arguments | Growth of the client, MiB | Largest growth of a node, MiB |
| --- | --- | --- | --- |
| 32.8 GB | `memory --rows 30000 --queries 500` | 172 | 136 |
| 328 GB | `memory --rows 30000 --queries 5000` | 157 | 169 |
| 6.6 GB, stock pyarrow | `memory --rows 30000 --queries 100 --stock-client` | 340 | 226 |

The 256 MiB limit applies to pinrank's clients. A stock client sizes its own buffers.

## Endurance

`pinrank-bench endurance` has four scenarios. Each starts a temporary cluster of separate processes,
[checks every answer](../docs/development/load-testing.md#what-is-checked), and exits nonzero on a wrong answer or a failed request.

The figures are from one run each, with a directory store and the embedded catalog on tmpfs. Each run had
8 AMD EPYC cores, which it shared with builds, so durations and gaps are upper bounds.

### Paused and killed nodes

```sh
pinrank-bench endurance pauses --temp-dir /dev/shm --rows 50000 --ingest-rows 100 --queries 2000
pinrank-bench endurance kills --temp-dir /dev/shm --rows 50000 --ingest-rows 100 --queries 2000
```

One client streams the same queries twice, under ingest, takedowns and editors' searches: 2 million rows with
64 KiB blobs (131 GB). The second time, the 8 nodes pause for 2 s in turn, or are killed and restarted in turn.
Each node has all roles, so this includes the stream's coordinator. The client must stay under 512 MiB.

| | No fault (both commands) | 25 pauses | 106 kills |
| --- | --- | --- | --- |
| Queries equal to the oracle, order included | 2,000 of 2,000 | 2,000 of 2,000 | 2,000 of 2,000 |
| Failed requests of any kind | 0 | 0 | 0 |
| Duration | 67 s, 58 s | 62 s | 83 s |
| Longest gap | 142 ms, 41 ms | 300 ms | 379 ms |
| Times that the stream was reopened | 0 | 5 | 32 |
| Peak memory of the client, checker included | 260 MiB, 275 MiB | 323 MiB | 348 MiB |
| Peak memory of a node | 614 MiB, 432 MiB | 614 MiB | 432 MiB |

### A batch that outlives its retention

```sh
pinrank-bench endurance long-batch --temp-dir /dev/shm --rows 20000 --ingest-rows 100
```

The table retains 6 versions and 0 s. A throttled consumer reads 500 queries x top 1,000 with blobs for
10 minutes, under ingest, takedowns and editors' searches. A purge and a garbage collection run every minute.

| Check | Result |
| --- | --- |
| The batch | Complete after 600 s and 1,262 writes; all 500,000 blobs and all 500 queries verified |
| Deleted from the disk meanwhile | At least 369 files, 5.07 GB |
| Stored bytes | 3.46 GB a minute before the end; 1.49 GB afterwards, for 1.48 GB of live rows |
| Another batch, whose lease is released while it runs | Stops with `LEASE_LOST` after 1.2 s |

### A long history

```sh
TOKIO_WORKER_THREADS=2 pinrank-bench endurance history --temp-dir /dev/shm \
    --nodes 3 --rows 20000 --blob-bytes 1024
```

The table gets 100,000 sequential commits: 49 one-row deletes, then an upsert that restores those rows. It
retains 6 versions and 0 s. The command prints these figures after each tenth, and sets no limit on them.

| After commits | 10,000 | 50,000 | 100,000 |
| --- | --- | --- | --- |
| Commit p50 / p99, ms | 4.7 / 12 | 4.1 / 11 | 3.9 / 10 |
| Query p50 / p99, ms | 4.1 / 8.0 | 3.5 / 5.4 | 3.7 / 5.6 |
| Restart of a killed node, until it is ready | 53 ms | 44 ms | 119 ms |
| Peak resident memory of a node | 665 MiB | 828 MiB | 828 MiB |
| Segments in memory on one node | 232 | 316 | 351 |
| Catalog keys and values, without request IDs | 6.8 kB | 5.0 kB | 5.8 kB |
| Request IDs in the catalog | 0.8 MB | 4.1 MB | 8.3 MB |

The run took 8 minutes. The memory peak was reached by 30,000 commits, and the other seven restarts took 38 to 70 ms.

### What grows with the write rate

| State | Size | Kept for |
| --- | --- | --- |
| Request IDs in the catalog | 83 bytes a write, with generated IDs; about 1 kB of memory in the embedded catalog | 65 to 70 minutes |
| Log records in the catalog | 280 bytes a one-row upsert | The table's retention; an hour by default |
| Compacted segments on search nodes | About 2,400 segments, 32 MB, at 50 to 70 upserts a second | 60 s, within `--search-memory` |

Batches with K = 1,000 raise a node's resident memory to a plateau of up to 1 GiB, which does not depend on
the length of the stream. Much of it is freed memory that the allocator keeps. `MIMALLOC_PURGE_DELAY=0` in the
node's environment returns it sooner, at a cost in throughput.
