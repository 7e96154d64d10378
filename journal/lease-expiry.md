# Lease expiry

## Problem

Snapshot leases and range leases were keys on etcd leases. etcd before 3.4.31 and 3.5.13, which includes Debian's
3.4.23, lets a former leader revoke leases that are being renewed through the new one. A reader then got
`LEASE_LOST` although it had renewed in time.

**Wrong guess:** that pausing the leader reproduces this. The first test did so, and passed on the old code.
With three etcd 3.4.16 members, a renewed lease of 5 s and a fault of 8 s:

| Fault of the leader | Trials that revoked the lease |
| --- | --- |
| `SIGSTOP` | 1 of 12 |
| `fdatasync` blocked, with `strace -e inject` | 6 of 6 |

The test with the blocked disk fails on the old code with `LEASE_LOST`, and passes now without a failed request.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Require a newer etcd | It was the state before. The packaged versions are older |
| Grant the lease again when it has vanished | GC can run in between, and a vanished lease cannot be told from a released one |
| Keep the etcd lease as a hint, and wait another TTL after it ends | Renewals write nothing, but an expiry takes two TTLs instead of one plus 4 s. Used for range leases, whose expiry nobody waits for |
| A deadline in cluster time, checked by each reader | That clock runs during a catalog outage, so an election would end a 2 s lease. Nodes also disagree by 2 s |
| **A record that renewals rewrite, and observers that time it** | Chosen. An observer sees a write only after it happened, so it cannot be early, and its CAS fails if it missed one |

Three coordinators observe, so that a dead one delays nothing. An elected observer would restart every TTL at each
failover. A new observer uses the cluster time of the last renewal, plus 60 s, so that a 30-day lease still expires
in a cluster whose nodes restart every week. etcd's leases restarted at each leader change.

## What the etcd lease had done for free

- A hedged grant that arrived after the release failed, because its etcd lease was gone. Now each end of a lease
  rewrites one of 256 fence keys, and a grant compares that key's revision.
- Renewals wrote nothing. Now an open stream costs one write a second, and a pinned snapshot five in each TTL.
  A short stream's last renewal is skipped, so it makes two writes (grant, release) where it made three.
  A stream therefore stalls while etcd refuses writes, for example over its quota.

## The same event elsewhere

| User of etcd leases | Effect | Change |
| --- | --- | --- |
| Range leases | Running queries lost their protection | A timer, as above |
| Membership | Views kept an expired node for 1.5 s, but with a TTL of 12 s a node notices only after up to 4 s | The grace period is half the TTL, and starts 10 s later if the viewer's own lease ended |
| Elections (clock, history compaction) | A new election | None: leadership is only a hint |
| Uploads | Fenced only after three checks, 10 s apart, find the owner offline | None |

By our recollection of etcd's source, a leader with a blocked disk also keeps acknowledging renewals, without effect.
Renewals counted as proof that an endpoint was healthy, so an idle node would have stayed on it and expired. Only
linearizable calls count now. A simulation covers this; it was not reproduced with real etcd.

## Ownership

Any read token could release any lease, and `list_leases` gave it the IDs. An explicit lease now records its token.
A server-held lease has no owner, because the native protocol's handlers do not see tokens. Its random ID is
its capability, so only an admin can list it.
