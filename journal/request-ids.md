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

| Write | The record has |
| --- | --- |
| Its request ID was generated by a client or a node | No hash. The prefix `pinrank-call/` says that only the attempts of one call have the ID |
| Only IDs: `take_down`, `delete(ids)`, a restore | A plain hash. The IDs outlive an erasure anyway |
| Values, or a predicate | A hash under a key file that is deleted within two hours |

### The first design failed

It keyed the hash with the table's value key, which every erasure deletes. I knew that a repeat across an erasure would then get
`COMMIT_UNKNOWN`, and guessed that this would be rare. It was built and merged. In the test of a rolling upgrade, 1 of 3,962 requests got that
error, and I taught the history checker to accept it. Then the next full run failed a fault test with 26 violations: its client had cancelled
some writes, repeated them later to learn their outcome, and never got their acknowledgments. That is exactly what a request ID is for, so
the design had traded away the promise that a repeat within an hour is acknowledged. The change to the checker was reverted.

| Option | Verdict |
| --- | --- |
| The table's value key | Failed, as above |
| Keep retired keys inside the table's key file | A tag keeps an old key file forever |
| Store the hash reversibly, and let an erasure re-key the records that do not name its IDs | Records would need their IDs, and each erasure would rewrite an hour of records |
| After the key is gone, compare only IDs and column names | Acknowledges a different write without applying it |
| **A key for the cluster that rotates by time** | Chosen. It needs no step in an erasure |

A guess can be confirmed for up to 105 minutes after a write, which is close to the hour that its repeat must be recognized. For the usual erasure,
of a photo that was stored long before, the key is gone already. Under the value key, such a hash stayed usable until the erasure.

Every coordinator keeps the current key loaded. A write that may be a takedown waits at most 100 ms for it, because a takedown must not depend on
a worker. Its record was at first left incomparable then. I guessed again that this would be rare, and again a fault test failed: on a loaded machine, a restarted
coordinator's first update missed the 100 ms, and its retry got `COMMIT_UNKNOWN`. Such a record is now keyed with the secret, as in 0.2.0, so its repeat is acknowledged
and its hash does not expire. Untried: generating the key in memory, and storing its file in the background, which would give both.

A record from before 0.2.0 is never compared. The earlier journal entry had rejected that because a true repeat would be refused, but
`COMMIT_UNKNOWN` refuses nothing: it names the version, and says that a repeat is committed.

## Fences

| Option | Verdict |
| --- | --- |
| Key each fence like a record | A fence is found by its catalog key, so a commit would compare one for each live key file |
| One fence for each request ID, which lists digests of the refused writes | Keeps corrections under the same ID, and with them the third hash and all its exceptions |
| Store the refusal as the request record | Only one key to compare, and nodes of 0.2.0 would honour it. But they would report "acknowledged at version 0", and a record would stop meaning that a write committed, which the history checker's probes rely on |
| **A fence without a hash: a refusal spends the ID** | Chosen. A corrected write needs a new ID, which the error says |

One case must not spend the ID: the manual tells a client whose source failed to call again with the same one. An error of the stream is
therefore no verdict, except in a JSON merge, whose stream converts the rows.

## Beside 0.2.0

A record keeps the layout of version 5. At format level 1 a node keys it with the secret, and also writes and compares the fences of 0.2.0 with
their hashes, because those nodes know no other way and would delete a key file as an orphan. After the finalization it lists them once more, and each refuses every write with its ID for the rest of its hour.
