# Merges of absent IDs filled etcd

**Found by** an independent model's test. 4,225 merges of 50,000 absent IDs reached etcd's default quota in 120 s, and the takedowns of all tables failed.

**Cause.** A request record holds its acknowledgment for 65 minutes, with up to 1 MB of IDs. Nothing limited their sum.

**Fix.** The commit queue charges each acknowledgment's lists to `ListQuota`: 512 MiB in the cluster, 384 MiB for a token, and 1 MiB that every token keeps. A write beyond that gets `OVERLOADED`.
A repeat finds its record before the queue, and a write without lists is never charged. Each process publishes its counts and reads the others' after every 4 MiB, in the background.

| Other option | Why not |
| --- | --- |
| Lists in files | A write without effect would need the store and a collector |
| Shorter lists in the record | A repeat would get another acknowledgment |
| A share for each coordinator, in memory | A table has one coordinator, so it would get a fiftieth in a large cluster, and each restart would grant a new share |
| Refuse by etcd's size | etcd 3.5 does not report its quota in its status, and a large log would refuse small lists for good |

**Tests.** `test_merges_of_absent_ids_leave_room_for_other_writes`, which also restarts the coordinator, and `processes_share_the_quota_until_the_records_expire`.
The expected-failure test had a quota of 16 MiB, which a node cannot know. Its replacement has 640 MiB and sends enough to fill that.

**Cost.** One token can list about 1,000 full lists in 75 minutes. A failed transaction is charged too. A process admits about 4 MiB before it knows the others' counts.
The fixed part of a record, with a request ID of up to 1 KiB, is not limited: that would refuse takedowns.
