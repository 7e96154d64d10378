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

The last is built. In its undecidable case the import stops and asks for `--repeat-unconfirmed`. Errors
and the first Ctrl-C let the chunks in flight finish, so only a crash or a lost reply leads there.
Closing the gap needs request IDs with a longer lifetime in the catalog.

An ID in two chunks would make the result depend on commit order. Ordered commits would serialize the
import, so a first pass refuses repeated IDs. It also yields row counts and the types of JSON.

## JSON

Arrow's JSON decoder truncates 1.5 to 1 in an integer column. Plain integers keep its fast path; other
numbers, dates and binary values go through the conversion that `update` uses. Of 50 rewritten forms of
a sample file (byte order marks, line endings, number spellings), 11 are refused with their cause and
none changes a value. `17.0` makes a new column `Float64`, which is kept.

## Speed

The setup is that of docs/command-line.md. Three alternating runs each, in seconds:

| Input | `--jobs 8` | `--jobs 4` | Peak MiB, 8 / 4 |
| --- | --- | --- | --- |
| Parquet, 2.2 GB of blobs | 1.50, 1.48, 1.46 | 1.64, 1.62, 1.54 | 2,622 / 1,451 |
| `--blob-from`, 2.1 GB | 1.80, 1.60, 1.43 | 1.79, 2.02, 1.44 | 1,329 / 1,190 |
| The same, 30 MiB chunks | 1.72, 2.13, 1.35 | | 1,108 |
| Parquet, 2 million rows | 3.53, 3.98, 3.09 | 2.27, 2.54, 2.15 | 944 / 719 |

The default became 4 jobs, for memory: 45% less in the worst case, for 8% more time. JSON Lines is
slower with it: 3.5 to 3.9 s against 2.1 s (one run).

A wrong guess: the last row suggested that 4 jobs are also faster. Three later runs with 4 took 3.4 to
4.8 s. A profile of one slow run (8 jobs, 5.5 s) had 63% of its samples in the kernel's page zeroing
(`init_pages_in_batches`), so the spread probably comes from the virtual machine's first touch of memory.

**The target of 70% of the disk's rate is not met.** In the same series, eight parallel
`dd bs=1M conv=fsync` wrote 2 GiB in 0.96, 0.79 and 0.78 s, so the import reaches 49% with 4 jobs and
54% with 8. With the store in memory it still takes 1.19 to 1.24 s, at 7.7 CPU seconds on 8 cores (2.8
in the command, 4.9 in the nodes), so CPU cost alone caps it near 65% here. Not tried: reusing pack and
message buffers, and writing a pack from the received buffers without assembling it first.
