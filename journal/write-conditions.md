# Request IDs, base versions and barred IDs

## A reused request ID

0.1.0 acknowledged any write whose request ID had a record, so a different write with that ID was lost. The
record now holds a fingerprint of the write. A repeat may batch and order its rows differently, so the
fingerprint depends on neither. A record of 0.1.0 has no fingerprint and is accepted as before.

## A refusal while another attempt runs

A refusal describes one attempt. If a forwarded or retried attempt may still be running, each layer reports
`COMMIT_UNKNOWN` instead. The simulation checks that a refused write never commits. It missed a planted fault
of this kind until its catalog reads failed more often: the fault needs one attempt to be refused while
another is stalled.

## `base_version`

| Option | Assessment |
| --- | --- |
| Conflict if the table changed | Never succeeds on a table with steady writes |
| Store each row's last version | Exact, but changes the segment format, and every compaction and restore must preserve it |
| **Compare the rows' values in both versions** (chosen) | No stored state, and compaction is no conflict. It needs the base version, and accepts a change that was reverted |

## Barred IDs

The bars are part of the snapshot: one sorted file, and the recent changes in the log. So a takedown writes no
file, and a write checks the bars of the version that it commits on, in the same rebase as its rows. Catalog
keys for each ID were rejected without being built: etcd cannot hold millions of them, and a transaction
cannot compare those of a large upsert.

The simulation found one bug here. An upsert drops barred rows before it uploads, and those IDs were then
missing from its `base_version` check.
