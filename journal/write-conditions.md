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

## A version number does not name a table

A table that was dropped and loaded again had its own version 2, so an edit based on the old version 2 undid a write.

| Option (only the last was built) | Assessment |
| --- | --- |
| Continue the dropped table's numbering | No new parameter, but a backup that is loaded into a new cluster still reuses numbers |
| Bind a client's table handle to the ID that it opened | Fails when an application stores the version and opens the table again to write |
| An optional `table_id`, as reads have | Unsafe by default |
| **`base_version` requires `table_id`** (chosen) | Safe through every interface. Python's versions are an `int` subclass that carries the ID, so the usual edit needs no new argument |

## A refusal is final

After `COMMIT_UNKNOWN`, a repeat could get `CONFLICT`, the row could change back, and the first attempt could then
commit. Only `SNAPSHOT_EXPIRED` left a fence. The same holds for every refusal that depends on the table's state: a
missing column can be added, and a future version can come to exist.

| Option (only the last was built) | Assessment |
| --- | --- |
| Store the refusal as the request's record | No further comparison, but a corrected write could not reuse its ID |
| Stop only the attempts that have started | The typical first attempt has not: it waits in the socket buffer of a paused coordinator |
| **A fence for the request ID and the fingerprint** (chosen) | A late attempt and a deliberate repeat are indistinguishable, so both are refused for an hour |

Rows that cannot be converted have no fingerprint. Their fence is keyed by the column names, and holds the types that
the table gave them: input that converts to the same types is a corrected write, and passes.

A fence costs one comparison, so a group holds 52 updates instead of 104. Takedowns and deletes by ID have none, since
no state refuses them. Three `CONFLICT`s described only one attempt (an expired upload, a lifted bar, a concurrent
restore). A fence would have blocked their repeat, so they are now `UNAVAILABLE`.

## A repeat after a restore

A fingerprint hashes rows in the table's types, so a repeat needs the schema of its first attempt. That version may have
expired, and JSON rows were converted with the newest schema before the record was read.

| Option (only the last was built) | Assessment |
| --- | --- |
| Hash the input as it arrives | Hashes every byte twice, and refuses a repeat that sends equal values in other types |
| Store the schema in each record | Multiplies the size of every record of an upsert or a merge |
| **A restore that removes columns stores the schema that it replaces** (chosen) | Costs other writes nothing. A schema above 700 KiB is not stored, so that the restore still fits into its transaction |

The simulation now sends earlier writes again after such changes. With the request's fence, the input's fence or the
stored schema disabled, it fails at each of its three fault rates.

## Barred IDs

The bars are part of the snapshot: one sorted file, and the recent changes in the log. So a takedown writes no
file, and a write checks the bars of the version that it commits on, in the same rebase as its rows. Catalog
keys for each ID were rejected without being built: etcd cannot hold millions of them, and a transaction
cannot compare those of a large upsert.

The simulation found one bug here. An upsert drops barred rows before it uploads, and those IDs were then
missing from its `base_version` check.
