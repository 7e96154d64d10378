# Erasure is a recorded task

## Problem

The recipe was `delete`, `compact --purge` and `gc` until it named no blocker. On a quiet table that never happened, because six
versions are retained whatever their age. Nothing remembered that an erasure was owed.

## Design

The takedown is an ordinary write. A catalog record then holds what has been established, and the table's coordinator advances it by
CAS. All unfinished erasures of a table share each purge and collection.

| Question | Options | Choice |
| --- | --- | --- |
| What is purged | Only the segments and packs of the IDs; or all deleted rows | All. A replaced image stays in its pack after compaction has dropped its row, and nothing links those bytes to the ID any more |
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
the bytes until it reuses them. Writing every value to a file would close that, at the cost of a file for each small update, which
searches then wait for.

At first any values of up to 2 KiB were inline, so an erased caption could stay in etcd's files. Now only one row of values of up to
24 bytes each is, which covers a rights status and no caption or feed. That narrows the gap and does not close it. Encrypting inline
values with a key that is stored in a file, and replaced by each purge, would close it without a file for each update; it was not built.

## Under faults

`pinrank-bench record-history` ran for 230 s on four nodes while one was killed every 24 s: 31,369 requests, none failed, and no
violation. Its first erasure took 163 s, and the second was waiting for a lease at the end. The recorder's clients renew leases for
minutes, so a short fault test starts an erasure but rarely sees it finish.
