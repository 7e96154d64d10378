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
| Ping while a call is pending | Chosen. Calls under 250 ms and idle clients send no ping |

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

## Known cost

A running call leaves its coordinator only after a ping has gone unanswered for 2 s. When the main
job paused a node with all roles for 2 s, one stream had a gap of 2,087 ms and one delete took 2.0 s.
The likely cause is that the node was their coordinator. Hedging a call once its ping is 150 ms late
should shorten that, and has not been tried.
