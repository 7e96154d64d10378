# Serial catalog round trips of a search and a takedown

## Problem

On separate machines a pin took 35 to 80 ms, as long as the ranking, and a takedown's p99 was up to 480 ms. On one machine a pin takes 2 to 5 ms,
which hid it. Each safety check was right, but each had become another serial call:

| Request | Steps | Round trips |
| --- | --- | --- |
| Search | The head, its confirmation, the token, its confirmation | 4 |
| Search under load | Each of the two reads first waits for the previous shared one | Up to 8 |
| Takedown | The table's ID (2), the token (2), the commit and its confirmation (2), a checkpoint and etcd's status (2) | 8 |

`python/tests/reads/test_catalog_round_trips.py` counts them. A proxy holds etcd's replies and releases them in rounds, so a busy machine can only
raise a count, and the test takes the lowest of up to 20. Release 0.2.0 has 4 for a search, 6 for two overlapping searches and 8 for a takedown.

## Decisions

The counts are those under `pinrank host`. The alternatives in this table were reasoned about, not built.

| Change | Saves | Rejected |
| --- | --- | --- |
| The token is read beside the pin, with the head at the same revision. If the pinned version is newer than that head, or the pin fails, it is read again afterwards | 2 of 4 | Passing the token through every kind of pin. Reading both concurrently without the head: the snapshot could have a commit that followed the revocation |
| Three members get the same linearizable read, and two equal replies are used | 1 of 2 for each read | Two members and a hedge: a follower that is slow, but below the hedge delay, would delay every read. With three, a commit between the replies also still leaves two equal ones |
| One transaction has the keys of all waiters, and transactions overlap | The wait for the previous read | A fixed number in flight: they bunch up, and the next waiter waits a whole round trip. A fixed interval: a stalled etcd would get 200 more each second. A queue for each key: the load would grow with the tokens |
| The commit compares the node's guard and rewrites its witness record, so it is a checkpoint | 2, and a Raft write | Writing the checkpoint during the confirmation: it needs etcd's status afterwards, which saves only 1 |
| The client sends a takedown with the ID of its last lookup, and looks it up after `NOT_FOUND` | 1 | Comparing the revocation in the commit: an ended token could still run lookups and see refusals. Trusting the lookup's check of the token: the server cannot know that it belongs to this call |

Details that mattered:

- The pair's lower revision is used. A damaged, too high one would make every later reply look like a rollback.
- A member whose guard fails is only left out. Every coordinator asks every member, so exiting there would let one damaged member stop them all.
- The third call is not cancelled, because etcd logs an error for each cancelled transaction. A member gets no more while 16 are unanswered.
- The pair becomes the preferred endpoints. Otherwise reads would hide a stopped member, and the next commit would wait 300 ms for its hedge.
- The evidence moves from the receiving coordinator to the executing one. Release 0.2.0 stores none there, so the receiver keeps writing its own until the upgrade is finalized.
- A write with the caller's own request ID still looks up the table. A dropped table may have a record of that ID, and would acknowledge a takedown that its successor never got.
  That lookup first preceded the write. On separate machines, such a takedown took 58 to 65 ms for its client and 27 ms after the token's check, so it now runs beside the write, whose
  outcome counts only if it finds the same table. A client's first write takes 4 round trips, as does one of a client that sends no `table_id`.

## The option that lost: etcd's status beside the read

Behind a gRPC proxy, only etcd's status [shows a restore](bugs/proxy-hides-restore.md), and only a status after the reply proves that the reply preceded it.
We found nothing in a read's reply that a restore must change: the cluster ID, the member ID and the term can all recur.

The first version sent the status beside the read at an address that only the replying member advertises, and accepted it if the read's revision was 0 to 16 above
its own. A stale read then needed a proxy for each of two members, a restore that completes during one call, and a restored revision in that range. That is unlikely,
but it weakens a promise, so the commit "Read etcd's status after a concurrent read, not beside it" removed it. A node that `pinrank host` starts has no proxy and
makes no status call. On an operator's own etcd, each read of a request takes one more round trip.

## Measurements

One node and three etcd 3.5.30 members on 4 cores of a busy machine, with a delay on the links between them. "Host" is a node with the option that `pinrank host` passes.
Release 0.2.0 (a release build, on its own etcd) alternated with the rejected option, and then the two final configurations with each other, all three as debug builds.
The savings above are counted from the calls; the changes were not timed one by one. Nothing ran on separate machines.

| In round trips | 0.2.0 | Host | Own etcd | Own etcd, status beside the read |
| --- | --- | --- | --- | --- |
| 40 ms: a search alone, p50 | 4.3; 4.3; 4.3 | 1.1; 1.2; 1.1 | 2.2; 2.2; 2.1 | 1.1; 1.1; 1.1 |
| 40 ms: 200 searches and 5 takedowns a second, searches' p99 | 8.9; 8.9; 9.0 | 1.4; 1.4; 1.3 | 2.8; 2.7; 2.6 | 1.5; 1.4; 1.4 |
| 40 ms: a takedown alone, p50 | 8.6; 8.7; 8.6 | 3.3; 3.3; 3.2 | 4.4; 4.4; 4.3 | 3.3; 3.3; 3.3 |
| 10 ms: 600 searches a second, p99 | 11.1; 11.3; 10.5 | 3.5; 2.9; 2.1 | 4.8; 3.9; 3.7 | 4.3; 2.7; 3.1 |
| 10 ms: 100 a second while a follower is stopped, the worse p99 of the two followers | 19.6; 17.7; 16.6 | 2.4; 2.0; 1.4 | 3.5; 3.4; 3.1 | 2.4; 2.3; 2.1 |

| etcd's reads and status calls a second, at 10 ms | 0.2.0 | Host | Own etcd |
| --- | --- | --- | --- |
| 50 searches a second | 260 to 277 | 169 to 170 | 331 to 333 |
| 200 | 273 to 288 | 523 to 534 | 1,012 to 1,038 |
| 600 | 244 to 273 | 502 to 512 | 968 to 1,013 |

**The cost:** etcd's load still has a limit, but on an operator's own etcd, with one token and one table, that is 3.7 times as high. A longer `MIN_START_INTERVAL`
would trade that load for latency.
