# Delta log and checkpoints

**Problem.** After 100,000 commits, latency, start-up, memory and catalog size must be unchanged,
also while an old version is tagged. etcd allows 1.5 MiB and 128 operations in a transaction.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| A full segment list for each version | About 100 bytes x 8,000 segments for each takedown |
| Keep the log from the oldest tag on | One old tag makes the catalog grow forever |
| **Deltas, and one checkpoint for each held version below the floor** | Chosen. A tag costs one checkpoint |
| Every checkpoint is a file | An upload for each collection of a small table. Instead, one `Payload` type stores entries, checkpoints and garbage lists inline up to 16 KiB |
| A persistent map for the segment list | Unnecessary: with `Vec<Arc<SegmentEntry>>`, a whole commit at 8,000 segments takes 252 us |

## Measurements

`cargo test --release -p pinrank-table --lib measure_long_history -- --ignored --nocapture`, on 8
cores of a shared AMD EPYC. The catalog and storage are in memory, so the times exclude network and
fsync. The table has 200 segments, retains 6 versions, has an old tag and an old lease, and is
collected every 1,000 commits. Times are ranges over three runs; the other columns are from the last.

| Commits | Commit | Pin | Start-up | Table's keys | Their bytes | Files | RSS |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 | 137-169 us | 3.3-4.0 us | 535-619 us | 13 | 31,036 | 1,205 | 17.4 MB |
| 50,000 | 155-187 us | 3.7-4.6 us | 523-684 us | 13 | 31,054 | 1,206 | 17.7 MB |
| 100,000 | 153-179 us | 4.1-4.6 us | 524-758 us | 13 | 31,055 | 1,206 | 17.7 MB |

In the first two runs RSS grew from 29 to 189 MB. The in-process catalog was keeping its whole
revision history. Running its compaction, as a cluster does, removed the growth.

At 8,000 segments with small bitmaps (`measure_six_million_packs`, one run), a checkpoint takes
4.4 ms, start-up 4.3 ms and a pin 4.0 us.

## Costs that remain

- Retained versions keep their log records in the catalog: 36,000 for an hour at 10 commits a second.
- Each collection that moved the floor wrote a whole checkpoint. [They now share a base](checkpoint-deltas.md).
