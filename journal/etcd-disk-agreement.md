# Which etcd disks may serve, be copied, or be deleted

## Problem

The [recovery](etcd-rejoin.md) assumed that a disk is current, old or visibly damaged, and it deleted every disk that it
did not resume. An audit destroyed intact disks in three ways, each with one bad disk of three:

| Bad disk | What happened |
| --- | --- |
| One flipped bit in the database, with an intact log | The member resumed and revived a deleted row. Ordinary restarts then copied its database to the others |
| From an earlier cluster on the same hosts | Its log was the longest, and replaced both intact ones. etcd derives its cluster ID from the peer URLs and a token, and we used the default token |
| An image from before the first start, with the bootstrap marker | It voted under its original ID with an empty log, and elected a lagging member |

## Invariants

1. **Every disk carries its cluster's identity.** A bootstrap is now a plan that all hosts accept, like a recovery. The
   plan's nonces are etcd's cluster token, so the ID in each log is random and etcd itself refuses a foreign peer.
2. **A database is compared with the others before it resumes, is copied, or is promoted.**
3. **A directory is set aside until its replacement has passed that comparison.**
4. **Disks that disagree wait for an operator.**

## Identity

| Option | Verdict |
| --- | --- |
| A file with an ID beside etcd's directory | It can be separated from the log, and etcd ignores it |
| A token from the secret or the hosts file | A cluster that is created again keeps both |
| Bootstrap once a majority has the marker | A host that was late for the first start and one old image are a majority |
| **All hosts answer, all disks are blank, and a majority has the marker** | Chosen. The cost: the first start needs every member's host, or `--lost-host` |

An old image cannot vote any more: an intact disk is not blank, and a new plan would yield other IDs anyway.

An existing cluster cannot change its etcd ID. Two such clusters differ in the catalog's random `cluster/id` record,
which the hosts read from the databases. **Wrong first version:** it compared that record's bytes and revision. The upgrade
that adds checksums rewrites the record, so after a compaction an old disk would have looked foreign. It now compares the
value without its checksum, and the revision that created the key.

## Comparing databases

bbolt checksums only its meta pages, and the log is truncated, so a member cannot verify its database alone.

| Option | Verdict |
| --- | --- |
| The checksums of catalog values | They stop a wrong answer, but not the spread. They also miss a damaged key and a lost record |
| etcd's `--experimental-initial-corrupt-check` | It skips peers that are not serving yet, which is all of them after a power loss |
| Start the members, then compare etcd's `HashKV` | A member serves as soon as it has a quorum, and a mismatch between two does not say which is wrong |
| The hash of `etcdutl snapshot status` | It covers the whole file, and stopped members are at different revisions |
| **Read the bbolt file while stopped, and use `HashKV` while running** | Chosen |

Stopped members differ in their last revision and in their compaction. Each pair compares the range that both hold: the
live records at its start, and every record in it. Sums of record hashes give the digest of any range after one scan.
A host learns the others' ranges from their reports, which costs one more inspection of 250 ms.

Records that only one database holds cannot be compared while stopped: normally the last 100 ms, etcd's commit interval.
So a resumed member also compares `HashKV` once it has a quorum, and stops on a mismatch. Until then, and for damage to
a running member, the checksums of the values are the protection. A learner refuses `HashKV` on its client port, so the
supervisor uses the peer port's `/members/hashkv`.
etcd may answer it for a compacted revision from a cache, with another starting point. Such hashes cannot be compared, so
the comparison repeats until a node's next write has advanced the revision.

Two databases that agree could outvote a third without an operator. We chose to wait: a mismatch shows a failure that no
layer below detected, its cause may affect several disks, and the next step deletes data. Damage that the reader can prove
alone, such as a bad page, counts as a lost disk and needs no operator. So does any damage to a stopped member while the
others have a quorum and agree.

## Setting aside

Keeping every replaced directory fills the disk when etcd fails in a loop. Keeping one would delete either the original
or a replacement that may have voted. So there are two: the first, and the latest.

## Evidence

The simulation now also draws corrupted databases, foreign disks and images with the marker, and an operator who removes a
disk only when a host asks for it. Within 200 seeds it catches both earlier rules, and 2,000 seeds for each size pass. The new faults are drawn in runs of
their own, because they would change what the regression seeds reproduce.

A false mismatch would be an outage. Three real members under writes, deletions and compactions went through 8 power
losses and 7 single restarts without one, starting from directories and hosts of the previous version.
