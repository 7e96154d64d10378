# Membership

## Problem

A dead node must leave every view within about 5 s, and 1,000 nodes that start together must not
overload etcd.

## Simultaneous start

1,000 clients, each with its own connections, connect, start the cluster clock and join. They share
8 cores with three etcd 3.4.16 members. Single runs, test profile:

    WATCHER_COUNT=300 cargo test -p pinrank-catalog --test catalog -- --ignored --nocapture simultaneous

| Design | Watching nodes | All views complete | etcd CPU until then | etcd CPU in the next 5 s |
| --- | --- | --- | --- | --- |
| Register, list, then list again for the watch | 300 | failed: joins were `UNAVAILABLE` | | |
| Delay, list, register, watch from that listing | 300 | 3.8 s | 13.3 s | 1.5 cores |
| The same | 1,000 | 4.6 s | 16.6 s | 2.2 cores |

The wrong guess was that watch events (nodes x nodes) would be the cost, so the first design only made
the watch lazy on fetch workers. What timed out was the listing in `join`: every node read up to 1,000
records, and hedges and retries repeated the reads of a server that was already saturated. The lazy
watch saves only 3.3 s of CPU.

Four changes were made together and not measured separately: list before registering, when the list is
still short; start the watch from that listing; wait for a random time that grows with the member
count; and delay the clock's election by up to 1 s.

The steady cost is for all three members together, with about 1,150 lease renewals a second. It was
not profiled. Each renewal opens its own gRPC stream, so that it is hedged like any other call; a
long-lived stream is untried.

## Expiry

The lease lasts 3 s, and a view keeps an expired node for another 1.5 s. A plain 5 s lease would cost
less, but a catalog that resumes from a pause expires all leases at once, and every view would be
empty until the nodes had registered again. With the grace period, a simulation that revokes all 20
leases leaves the view unchanged. A node that leaves marks its record, which skips the grace period.
