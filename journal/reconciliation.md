# A round compares digests of groups

## Problem

Each round concatenated and sorted every live file, and sent each worker all files of its groups. With 6 million packs that is
150 MB for each replica, at least once a minute and every few seconds during a repair, to learn that nothing has changed.

## Options

| Option | Result |
| --- | --- |
| Run full rounds less often | Rejected: `status` and repair need a new round, so the cost would return when it matters most |
| Send only the changes since the last round | Rejected: the controller would have to trust what a worker held earlier, which an old disk or a restart breaks |
| One digest for each worker | Rejected: any uncommitted file makes the whole worker differ |
| One digest for each group, then the files of the groups that differ | Chosen. Each round is still a complete comparison |

A digest is the sum of the files' 64-bit hashes, so its order does not matter. A damaged copy hashes differently from an intact one.
The table layer already cached each segment's pack list. It now hands over those shared lists, and the controller counts references
to each file, so it only visits the lists that appeared or disappeared.

## Measurement

`scale::measure_round_with_six_million_packs`: 120 workers and a controller in one process, 6 million empty packs with one replica,
and rounds requested back to back. One run of each, on a busy machine, because creating the files takes minutes.

| | CPU of all nodes for a round | Time between rounds | `status` |
| --- | --- | --- | --- |
| All files | 9.47 s | 10.9 s | not replicated |
| Digests | 0.69 s | 0.32 s | replicated |

The remainder was not profiled. Each worker still hashes its own 50,000 files in each round; keeping its digests up to date would
remove that, for at most 6 ms a worker and minute. The controller's memory was not measured: it keeps the index between rounds, where it
used to build three copies during each.
