# Erasure is a recorded task

## Problem

The recipe was `delete`, `compact --purge` and `gc` until it named no blocker. On a quiet table that never happened, because six
versions are retained whatever their age. Nothing remembered that an erasure was owed.

## Design

The takedown is an ordinary write. A catalog record then holds what has been established, and the table's coordinator advances it by
CAS. All unfinished erasures of a table share each purge and collection.

| Question | Options | Choice |
| --- | --- | --- |
| What is purged | Only the segments and packs of the IDs; or all deleted rows | At first all, because nothing linked a replaced image to its ID once compaction had dropped the row. [Now only those of the IDs](targeted-erasure.md) |
| Retention | Commit empty versions; wait for `seconds`; or raise the floor | Raise the floor to the last version that removed a segment. An erasure outranks a default, but not a lease or a tag, which someone chose |
| Older tags | Search each for the IDs | Rejected, for the first row's reason. Any tag from before the purge blocks, by name |
| Open uploads | All, as `gc` reports them | Only those from before the step. Under a steady load there is always one |

## Races that the first design missed

- An upsert that began before the takedown has already stored the row. It commits it as a deleted row, possibly after the purge. So
  the purge waits for the uploads that are older than the erasure, and a write registers its upload before it reads the barred IDs.
- `restore_version` of a tagged version makes the old files live again, with the row deleted. After the old versions have lost all
  protection, the erasure looks for such a restore and starts over.
- The drop of the table deletes its keys. So the records are outside them, under the table's name.

## Caches

Tombstones reached only workers. They now also reach every node that may cache data of a file. I first gave each such node a marker,
like a worker's. But a marker lasts until its node returns, so every search node that was ever stopped would have blocked erasure.
Instead one pending deletion makes the controller compare all caches with the live files, and only nodes with a cache on disk are
waited for while they are offline.

## Values in the catalog

The values of a small `update` or `merge` are in the log entry. The last step compacts the catalog's history. For SQLite that also
truncates its write-ahead log, and `secure_delete` overwrites freed pages. etcd has no such control: its log files and free pages keep
the bytes until it reuses them.

At first any values of up to 2 KiB were inline, so an erased caption could stay in etcd's files. I then limited them to one row of
values of up to 24 bytes each, and guessed that only updated labels remained. That was wrong twice: a name fits, and the compaction of
patches stored all patched columns of a single surviving row inline, including a name that had only been upserted.

| Option | Assessment |
| --- | --- |
| A file for each update | Rejected: an upload, its replicas and a preload on the path of every takedown |
| Defragment etcd and force new log files | Rejected: it stalls each member, needs all of them online, and has no counterpart on an external etcd |
| Encrypt whole log entries | Rejected: no node could follow the log, even for a delete, while the key's file is unreadable |
| A key for each segment | Rejected: among thousands of segments most takedowns would be the first of theirs, and write a file |
| **One key for each table, in a file that each purge replaces** | Chosen. A takedown still takes one lookup and one transaction, and writes no file |

Each patch names its key file, so garbage collection keeps an old key exactly as long as a retained version needs it. The purge
replaces the key first and then removes every patch, which leaves the old key unreferenced. A write that was prepared with the old key
is stale and encrypts again; otherwise one slow update would keep that key alive. The compaction of patches now always writes a file.

The costs are one 72-byte file for each table, one read of it on each node after each purge, and 16 bytes of tag and a file reference
for each distinct inline value. I did not time them. I first meant to write the key with the first update, but that made one takedown
of every table slow, so `create_table` writes it. Only tables of older formats get it late.

The encryption is deterministic. With random nonces a checkpoint would hold up to 8,192 copies of `revoked` instead of one. What
remains visible after the key is gone is each value's length, and which values under that key were equal. The first version built SIV from
BLAKE3's keyed hash and extended output. The TLS library's AES-GCM-SIV has the same property and needs no review of ours, so it replaced that.

A request record's fingerprint must stay comparable for an hour, across a replacement of the key, so the table's key cannot protect it.
[The cluster's secret does](bugs/hashes-confirm-erased-values.md).

## Restores

A restore leaves out the rows that are barred at its commit. After a lift they are not, so `erase`, `lift_takedown` and a restore of a
tagged version made the row live. The next purge found nothing deleted, and the erasure finished.

| Option | Assessment |
| --- | --- |
| Keep the erased IDs after a lift, and leave them out | Exact, but a second list of unbounded size, with its own files and compaction |
| Refuse every lift while an erasure is unfinished | Rejected: a tag can block an erasure for weeks, and a mistaken takedown could not be undone |
| Have the restore read the erasures' records | Rejected: a record is written after its takedown, so a lift and a restore can come between them |
| **Two versions in the snapshot** | Chosen. An erasure's takedown records its version, a lift copies that, and a restore of an older version is refused |

The marks change in the same commits as the bars, so there is no race. The rule also refuses a restore after the lift of an unrelated
ID. That only concerns versions which the erasure is about to expire.

A restore that changes nothing creates no version, but is recorded as one from the head. The erasure restarted for each restore from
its start version on, and on a quiet table the new start version was the same head, so it looped without a blocker. It now counts only
restores from before the head. Each purge also commits a version, for its key, so no record can restart an erasure twice.

## Under faults

`pinrank-bench record-history` ran for 230 s on four nodes while one was killed every 24 s: 31,369 requests, none failed, and no
violation. Its first erasure took 163 s, and the second was waiting for a lease at the end. The recorder's clients renew leases for
minutes, so a short fault test starts an erasure but rarely sees it finish.
