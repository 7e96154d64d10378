# What the catalog keeps of a write

## Problem

A request record must tell a repeat from another write with the same ID, and a fence must keep a refused write from committing late. In
0.2.0 both held hashes of the write's values, and two faults remained:

- The hashes were keyed with the cluster's secret. Under `pinrank host`, that secret and etcd's files are on one machine, so whoever had the
  machine could confirm a guess of an erased row's values, long after the erasure.
- Records from before 0.2.0 had a hash in which `[null]` and `[0]` collide. To recognize their repeats, every column of every write was hashed
  twice, and a different write could still be acknowledged without being applied.

Five bug files had refined this machinery. It had three hashes of each input (current, legacy, and the rows before their conversion), two
kinds of fence, and six expected failures. The options were reasoned about; none was timed.

## Records

| Write | The record has | After an erasure |
| --- | --- | --- |
| Its request ID was generated by a client or a node | No hash. The prefix `pinrank-call/` says that only the attempts of one call have the ID | Recognized |
| Only IDs: `take_down`, `delete(ids)`, a restore | A plain hash. The IDs outlive an erasure anyway | Recognized |
| Values, or a predicate | A hash under the table's value key | `COMMIT_UNKNOWN`, with the first write's version |

The first plan had only the last two rows. Then every automatic retry that crossed an erasure would have failed with `COMMIT_UNKNOWN`, and
erasures are meant to become frequent. A random ID needs no comparison, and most calls have one.

A write with values and the caller's own ID waits for the value key, and gives a table of an early format its first one. A delete by
predicate waits at most 100 ms, because a takedown must not depend on a worker. Without the key its record is incomparable. A hash of only its
other parameters was rejected: it would acknowledge another predicate without applying it.

The cost showed at once: in the test of a rolling upgrade, whose recorders give every write an ID, erase rows and repeat earlier writes, 1 of
3,962 requests got that error. The history checker accepts it only for a repeat that an erasure may have crossed. A second key that outlives
each erasure by an hour would keep such repeats comparable, but an erasure would then be finished while a guess could still be confirmed.

A record from before 0.2.0 is never compared. The earlier journal entry had rejected that because a true repeat would be refused, but
`COMMIT_UNKNOWN` refuses nothing: it names the version, and says that a repeat is committed.

## Fences

| Option | Verdict |
| --- | --- |
| Key each fence with the value key | A fence is found by its key, and that key changes at an erasure. A refused create has no value key at all |
| One fence for each request ID, which lists digests of the refused writes | Keeps corrections under the same ID, and with them the third hash and all its exceptions |
| Store the refusal as the request record | Only one key to compare, and nodes of 0.2.0 would honour it. But they would report "acknowledged at version 0", and a record would stop meaning that a write committed, which the history checker's probes rely on |
| **A fence without a hash: a refusal spends the ID** | Chosen. A corrected write needs a new ID, which the error says |

One case must not spend the ID: the manual tells a client whose source failed to call again with the same one. An error of the stream is
therefore no verdict, except in a JSON merge, whose stream converts the rows.

## Beside 0.2.0

A record keeps the layout of version 5. Its secret-keyed field has the ID of no secret, so a node of 0.2.0 falls back to the value key, as it
does after a replaced secret. Fences cannot be shared that way, so at format level 1 a node also writes and compares the keys of 0.2.0, with
their hashes. After the finalization it lists them once more, and each refuses every write with its ID for the rest of its hour.
