# Import and export

## Resuming without undoing takedowns

An upsert replaces whole rows, so writing a chunk twice revives a row that was deleted or revoked in
between. The alternatives below were reasoned about, not built.

| Option | Defect |
| --- | --- |
| One stream and one commit | Any failure loses all work |
| Request IDs derived from file and row range | They expire after an hour, and committed chunks are sent again |
| A log of acknowledged chunks | A crash between commit and log entry repeats the chunk |
| Probing the table for a chunk's IDs | Cannot tell "never committed" from "committed, then deleted" |
| **A log entry before and after each chunk** | Chunks in flight at a crash are undecidable after an hour |

The last was built first, as a local file. A run without that file wrote every chunk again, so the log
[moved into the catalog](import-progress.md).

An ID in two chunks would make the result depend on commit order. Ordered commits would serialize the
import, so a first pass refuses repeated IDs. It also yields row counts and the types of JSON.

## Takedowns in an export

After export, drop and import, a feed published a taken-down photo again. The alternatives were reasoned about, not built.

| Decision | Alternative | Why not |
| --- | --- | --- |
| One Parquet file, with its checksum in every part. A single-file export embeds it | JSON in every part, as in formats 2 and 3 | Built first, so that `--allow-partial` could not lose it. At 72 bytes a takedown, 15 million filled a 1 GiB part, and the export failed with `File exists` |
| The name `_takedowns` | `takedowns.parquet` | pyarrow would read it as rows, and so would DuckDB's `*.parquet` with a leading underscore too |
| An export without its takedowns is refused | A warning | Nobody reads the output of a restore that exits with 0 |
| The current bars | Those of the exported version | A backup of an old tag would bring back every photo taken down since, which `restore_version` does not |
| An export needs the write role, or `--omit-takedowns` | Let read tokens list takedowns | Reasons such as court orders are not for every reader. Omitting them silently is the original fault |
| An import refuses to bar an ID that has a row | Take the row down | It may have been published again after a lift, and its only copy would be deleted |
| Format 2 | An extra key in format 1 | An older release would import the rows and ignore the bars |

A page token of `list_takedowns` is the sort key (version, reason, ID) of the next ID. An offset would skip
IDs after a lift, and a pinned version would need a lease between pages. Each page first selected from all bars,
so a listing was quadratic. The bar file is sorted by ID, so a coordinator now sorts an index of it by that key at its first listing
(4 bytes an ID), and a page costs its length plus the changes since the file.

Two exports each, of 1,000 rows with takedowns of 250,000 IDs and one reason, on 4 cores of a busy machine. The builds ran one after
the other, the new one in the `dev` profile, so only the growth is comparable:

| Barred IDs | 0.2.0 | With the index; the first builds it | Size |
| --- | --- | --- | --- |
| 1M | 0.43, 0.41 s | 0.59, 0.45 s | 22 MB, then 8 MB |
| 4M | 2.7, 2.6 s | 2.3, 1.6 s | 88 MB, then 33 MB |
| 16M | 26, 31 s | 10.9, 6.6 s | 350 MB, then 133 MB |

The takedowns that follow an export are in [dropped-takedowns.md](dropped-takedowns.md).

## JSON

Arrow's JSON decoder truncates 1.5 to 1 in an integer column. Plain integers keep its fast path; other
numbers, dates and binary values go through the conversion that `update` uses. Of 50 rewritten forms of
a sample file (byte order marks, line endings, number spellings), 11 are refused with their cause and
none changes a value. `17.0` makes a new column `Float64`, which is kept.

## Speed

The setup is that of the [next section](#times-of-each-command). Three alternating runs each, in seconds:

| Input | `--jobs 8` | `--jobs 4` | Peak MiB, 8 / 4 |
| --- | --- | --- | --- |
| Parquet, 2.2 GB of blobs | 1.50, 1.48, 1.46 | 1.64, 1.62, 1.54 | 2,622 / 1,451 |
| `--blob-from`, 2.1 GB | 1.80, 1.60, 1.43 | 1.79, 2.02, 1.44 | 1,329 / 1,190 |
| The same, 30 MiB chunks | 1.72, 2.13, 1.35 | | 1,108 |
| Parquet, 2 million rows | 3.53, 3.98, 3.09 | 2.27, 2.54, 2.15 | 944 / 719 |

The default became 4 jobs (it is [8 again](bulk-ingest.md) now), for memory: 45% less in the worst case, for 8% more time. JSON Lines is
slower with it: 3.5 to 3.9 s against 2.1 s (one run).

A wrong guess: the last row suggested that 4 jobs are also faster. Three later runs with 4 took 3.4 to
4.8 s. A profile of one slow run (8 jobs, 5.5 s) had 63% of its samples in the kernel's page zeroing
(`init_pages_in_batches`), so the spread probably comes from the virtual machine's first touch of memory.

**The target of 70% of the disk's rate is not met.** In the same series, eight parallel
`dd bs=1M conv=fsync` wrote 2 GiB in 0.96, 0.79 and 0.78 s, so the import reaches 49% with 4 jobs and
54% with 8. With the store in memory it still takes 1.19 to 1.24 s, at 7.7 CPU seconds on 8 cores (2.8
in the command, 4.9 in the nodes), so CPU cost alone caps it near 65% here. Not tried: reusing pack and
message buffers, and writing a pack from the received buffers without assembling it first.

## Times of each command

Release build of commit 86447c0, with 4 import jobs. The command and the four nodes of `cluster up --search-threads 2` share
8 cores of an AMD EPYC virtual machine, whose other cores and disk were also in use. Inputs are in
memory; the store and the exports are on the disk. Times include process start, and are the range of
three runs. Rows have 128 dimensions and three narrow columns (none in .npy); blobs are 64 KiB of random bytes.

| Command | Input | Time | Command's peak memory |
| --- | --- | --- | --- |
| `import` | Parquet, 1,000 rows | 56-70 ms | 70 MiB |
| `import` | Parquet, 2 million rows, 1.1 GB | 3.4-4.8 s | 664 MiB |
| `import` | .npy, 2 million rows, 1.0 GB | 1.4-1.6 s | 591 MiB |
| `import` | JSON Lines, 500,000 rows, 0.75 GB | 3.5-3.9 s | 438 MiB |
| `import --blob-column` | Parquet, 100 blobs | 70-96 ms | 94 MiB |
| `import --blob-column` | Parquet, 32,768 blobs, 2.2 GB | 1.8-3.6 s | 1,410 MiB |
| `import --blob-from` | 32,768 files, 2.1 GB | 1.4-2.0 s | 1,190 MiB |
| `export` | 1,000 rows; 100 blobs | 33-38 ms; 47-61 ms | 83 MiB |
| `export` | 2 million rows | 1.5-1.6 s | 1,009 MiB |
| `export` | 32,768 blobs | 1.7 s | 828 MiB |
| `get` | 1; 10,000 of 2 million rows | 10-20 ms; 47-68 ms | 50 MiB |
| `get --columns '*'` | 1,000 blobs | 44-52 ms | 100 MiB |
| `scan --json` | 1,000; 2 million rows, without vectors | 16-20 ms; 0.34-0.44 s | 179 MiB |
| `scan --columns '*'` | 32,768 blobs | 0.44-0.49 s | 221 MiB |
