# Client failover

## Problem

A paused or cut-off coordinator sends no error. The client must leave it within seconds, but a
compaction or a large upload can legitimately take minutes. A repeated write must apply once.

## Options

The rejected options were reasoned about, not measured.

| Detection | Verdict |
| --- | --- |
| A short timeout on each call | Cancels long calls, and repeats work when the cluster is busiest |
| Hedge every call to a second coordinator | Doubles ranking work, and creates a second lease for a large read |
| HTTP/2 keepalive | Covers Flight only, and does not steer new calls |
| Ping while a call is pending | Chosen. Short calls and idle clients send no ping |

Pings have their own connection. On the data connection, a 64 MiB request would delay the ping
behind it and be taken for silence. Pending calls share one ping for each coordinator.

A ping shows only that the process runs. The first version relied on pings alone, so a coordinator
that had lost its catalog would have kept its share of new calls, and failed each after a timeout.
A coordinator that fails a call is now avoided for 10 s, whatever its pings say.

## Repeats

- A write gets a request ID before its first attempt. Once an attempt has an unknown outcome, later
  refusals prove nothing about it, so the final error is `COMMIT_UNKNOWN`.
- Dropping a table, changing a tag and creating a token have no request ID. A repeated drop could
  remove a new table of the same name, so they are repeated only after a definite refusal.
- A streamed write keeps its first 32 MiB. One code path then serves in-memory and streamed writes,
  and a small stream survives a failed coordinator like any other write.
- A call that cannot be repeated waits 30 s for a silent coordinator instead of 2 s.

## Mistake

The write future compiled and worked, but was not `Send`, because of a higher-ranked lifetime in the
streaming request. Only a caller that spawned it would have noticed. A test now spawns one.

## Hedging on a late ping

At first a running call left its coordinator only after a ping had gone unanswered for 2 s. Now a call
pings once it is 20 ms old, and is also sent to another coordinator when that ping takes 25 ms more
than twice the mean round trip. For a plan block, the hedge is a new cursor at the same offset.

`python -m benchmarks.fetch pauses --queries 200` pauses each of 4 nodes with all roles for 2 s. The
two builds ran at different times on a busy machine, the first with 10,000 rows on 24 shared cores and
the second with 30,000 rows on 8 cores.

| Longest, in ms, for each run | Stream gap | Top-50 search | Delete |
| --- | --- | --- | --- |
| Failover after 2 s | 1,980, 1,769, 1,684 | 2,025, 1,986, 2,005 | 2,012, 2,020, 2,032 |
| Hedge on a late ping | 54, 62 | 72, 80 | 119, 116 |

These choices were reasoned about, not measured:

- The first attempt keeps running. Abandoning it would let false alarms restart a long call forever.
- A hedge goes only to a coordinator whose own pings are not late, so overload is not doubled.
- The ping interval grows with the call's age, to 250 ms, so that hundreds of uploads cost few pings.
- Uploads, compactions and collections are not hedged. They saturate small nodes, which delays pings.
- `set_retention` is no longer repeated. It looks idempotent, but a paused coordinator could apply the
  first attempt after a later call had raised the retention, and versions would be collected.

A hedged `pin` or large read can leave the loser's lease, which expires after its TTL.

## Rolling restarts

A stopping node closed its gRPC connections at once, and a client cannot tell whether a call on a closed
connection was applied. Request IDs for tags and drops would need new catalog records. Instead, such a
call follows a hedged `ListActions` on the same connection, and a stopping node refuses calls for 250 ms
before it closes anything. A crash during the call still gives `COMMIT_UNKNOWN`.

## A stall of the client is not a late coordinator

Lateness was a deadline on the clock, so a client whose own thread stalled for 25 ms hedged a call to a
healthy coordinator. The test of long calls failed in 2 of 7 runs. Lateness is now counted in eight
timer steps, of which a stall consumes only one, and the unchanged test passed 20 of 20 runs. Timer
rounding can delay a real hedge by up to 8 ms; the stream gaps were not measured again.

## One detector, and a coordinator without its catalog

The client, the scatter code and the RPC pool each pinged in their own way. They now share one probe for each peer, whose
states are responsive, degraded, late and unreachable. The client's hedges had no budget, and now have the common one.

With one of two coordinators cut off from etcd for 15 s, up to 38% of searches failed, because it still answered pings. A
ping now starts a catalog read if none is recent, and reports a fault once that read is 100 ms old. Probing all the time was
rejected untried: at that interval, hundreds of idle coordinators would load etcd. During an election every coordinator is
degraded, so a call has no hedge target and waits.
