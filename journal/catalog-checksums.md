# Checksums of catalog values

## Problem

etcd has a checksum for its log, but none for its database. One bit of a deletion bitmap was flipped in a
stopped member's database. After a restart, a scan returned the deleted row and omitted another.

## Options

None was timed. The chosen one adds 5 bytes and one CRC to each value.

| Option | Verdict |
| --- | --- |
| A checksum in `encode_value` | It does not know the key, runs after a member has been chosen, and misses values that are not postcard |
| A trailer only | postcard ignores trailing bytes, so earlier builds would use such values unverified, and nothing would tell a damaged value from an old one |
| The next format version, 3, as the marker | One flipped bit turns 3 into 1 or 2, which have no checksum |
| **A marker and a trailer, in the client's call to one endpoint** | Chosen. Every value passes there, and the failover loop can try another member |

The marker `0xDC` differs in at least 3 bits from every first byte that earlier builds stored. The checksum is last,
so etcd still orders the values of range leases, which have a fixed length.

## Compares

etcd compares stored bytes, so an operand with a checksum never equals an old value. Three kinds of
values outlive a process and are compared for equality: the cluster's ID, its state, and the tables' heads.

| Option | Verdict |
| --- | --- |
| Repeat a failed transaction with the old operand | The cluster's ID is never rewritten, so every witness checkpoint would take two transactions forever |
| Rewrite every value at the first start | It doubles etcd's size until the next compaction, and a new revision of a witness record would conceal a rollback |
| **Rewrite only those three kinds** | Chosen. The cluster's ID is last, so it marks completion, and earlier builds then refuse to start |

Other old values stay unverified until they are rewritten or collected. An old range lease compares as below any
version. That is harmless: its holder has stopped, and the only other user has just read and decoded it.

A damaged value also fails a compare on its member while the other members commit. The client therefore reads each
compared key in the failure branch, and a write whose reply is damaged is `COMMIT_UNKNOWN`.

## Result

With the same flipped bit on one member, the scan is correct. With it on all three, the scan fails with
`DATA_CORRUPTED` and the key. A checksum cannot show that a key is missing, and does not cover etcd's revisions.

## etcd's version

Releases with stale reads use the same path: a member is asked for its version before its first request, and a
call skips one that is too old. Asking all members at the start would wait for those that are down and miss them later.
We assumed that any user may read a member's status. etcd 3.5.30 refuses it without the role `root`, which
nodes already need.
