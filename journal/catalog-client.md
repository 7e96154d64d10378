# Catalog client: failover and the embedded server

## Problem

Every query makes one linearizable catalog read, and editors need a p99 of 100 ms even while an etcd
member is paused. A write that timed out may still be applied. The `etcd-client` crate needs protoc
and keeps routing to a failed member, so the client is written here with prost derives.

All figures are single runs on 8 cores of one machine: three etcd 3.4.16 members, the test profile.

    cargo test -p pinrank-catalog --test catalog -- --ignored --nocapture --test-threads=1

## Failover

A backend makes one attempt at one endpoint. One layer above it holds all timeouts, hedging and
retries, so simulations run the same failover code as production.

| Call | Policy |
| --- | --- |
| Point read, read-only transaction | hedge after 25 ms |
| Listing, lease renewal | hedge after 250 ms |
| Idempotent write | hedge after 750 ms |
| Other write | repeated only after an error that proves it was not applied; else `COMMIT_UNKNOWN` after 2 s |

Each client starts at a random endpoint and then prefers the one that answered first. 16 clients,
500 reads/s for 3 s, latency from the scheduled start (which adds up to 1 ms of timer granularity):

| Condition | p50 | p99 | Maximum | Errors |
| --- | --- | --- | --- | --- |
| Healthy | 2.0 ms | 3.2 ms | 6.7 ms | 0 |
| Follower paused | 2.8 ms | 4.3 ms | 6.1 ms | 0 |
| Leader paused | 3.1 ms | 1.2 s | 1.2 s | 0 |

The follower row's maximum is below the hedge delay, so no client preferred that member in this run:
it does not measure hedging. The leader row is etcd's election, which no client can shorten.

Reasoned about, not measured: a timeout followed by a retry (a timeout that tolerates a slow disk is
far above 100 ms), and reading from all members (three times the load).

## Watches

A watch resumes from the revision after its last event. It is reopened when its endpoint has answered
no call for about 1.4 s and then fails a linearizable read. Lease renewals count as calls, so watches
on the preferred endpoint send nothing. etcd's progress notifications would cost messages for each
watch, and a partitioned member sends them too. Renewals later stopped counting (lease-expiry.md).

Two precautions rest on our recollection of etcd's source and were not reproduced: a transaction
without operations gets a dummy read, because etcd would evaluate it on one member's state; and a
watch starts one revision early, because compaction can discard the deletions of the compacted
revision without reporting it.

## Rollback detection

Each linearizable reply is compared with the highest revision seen before the call started. A lower
one makes the handle fail permanently. That misses a restored catalog that passes the revision before
the node calls it. The guess that commit IDs cover that case was wrong; see [catalog history](catalog-history.md).

## Embedded server

The in-memory catalog and the embedded server share one state machine. SQLite stores only the latest
state. Writes are applied in memory, queued, and acknowledged after one fsync for the whole queue:
654 writes/s with 1 writer, 13,919 with 64. Reads and watches use the last durable revision, so they
neither wait for other writes nor reveal a write that a power loss could undo.
