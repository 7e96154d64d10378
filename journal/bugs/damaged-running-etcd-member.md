# A damaged etcd member gave wrong answers

**Found by:** A model that reviewed the recorded limits. The tests below then reproduced it.

**Symptom:** A member with a flipped bit in a record's key reported that key as absent, or returned its previous value. A damaged
member kept serving until some member restarted, and a single member started with a damaged key.

**Cause:** A checksum covers only an entry that is returned. Databases were compared only at a start, and only by `pinrank host`.

**Fix:**

- A node repeats each read on a second member, at the reply's revision and without values, and compares the keys, their revisions and
  their count. A reply that one member contradicts and none confirms is refused, and the call moves to another member. A
  transaction also reads a key that it wrote, or else the keys that it compared, so its outcome is confirmed too.
- If no other member answers within 1 s, the node lists etcd's voters. If every quorum includes another of its endpoints, one of them
  is running, so it waits 2 s more and then refuses the reply. It sends nothing else until a second member answers. Its leases
  therefore expire, and other nodes take over its duties, as if it were cut off from all members.
- Each supervisor compares the members' hashes every 10 s, or after 50 times the duration of its last comparison. A member that a
  quorum outvotes rejoins with a copy. [Two members that differ](two-differing-members-stop.md) have their own rule.
- A single member verifies the checksum of each current record before it starts, and that each deletion follows a record of its key.

**Test:** `a_member_that_has_lost_records_is_outvoted`, `key_that_one_member_has_lost_is_read_from_another`,
`a_client_that_reaches_only_one_listed_voter_neither_trusts_it_nor_renews_leases`,
`compare_with_a_lost_key_is_not_reported`, `a_member_whose_database_is_damaged_while_it_runs_is_replaced`,
`the_only_member_does_not_start_with_a_damaged_key`.

**Cost:** With several endpoints, each catalog read and each conditional write of data takes one more round trip. The second member
answers from its own state, and asks the leader only if it lags. Each comparison of hashes reads every database. A node that reaches
only one of three members is unavailable. With each of four nodes in that state for 12 s, no request failed, but the longest write took
6.2 and 9.9 s in two runs instead of 2.8 s in one, and the longest search 3.5 and 3.3 s instead of 2.0 s (a debug build against a release build).

**Wrong guesses:** That confirming only "absent" would do: a lost newest record revives an old head. And that a transaction's compares
cannot be confirmed because only one member replies: their effect can be read from the history of another.

A first version trusted the only member that answered; with two links cut, `list_tables` then returned no table.

**What remains, and why:** A node trusts one member if that member and the voters that it does not list are a quorum: etcd has one
member, or `--catalog` has one endpoint, outdated ones, or other names than the members advertise. No second copy need be within its
reach then, and a lost record looks exactly like one that was never written. Refusing would stop such a cluster for good without any
damage. Only a digest of all keys, updated by each transaction, could show the loss, and etcd deletes the keys of an expired lease without one.
`lost_key_is_not_reported_as_absent_while_no_intact_member_answers` is an expected failure.

The success of a write is not confirmed if it changes only keys under `cluster/`.
[Watches](watch-misses-event.md) and [compacted revisions](compacted-write-is-not-confirmed.md) have their own corrections.

**Untried:** Identifying an endpoint's voter by the member ID in its earlier replies, which would cover other names. A load balancer
that has kept one connection would pass for one voter, so its death could [stop every node](dead-load-balancer-stops-nodes.md) again.

**Closed in 0.3.0** by that idea, with the missing part: a node reads etcd's member list, so it knows the number of voters and their addresses
whatever `--catalog` says. With several voters, no reply is used until a member with another ID has confirmed it. The fallback after 1 s is deleted, and
the expected failure is an ordinary test. A node that reaches only one voter now serves nothing. We had guessed that refusing would stop healthy clusters,
but with the advertised addresses that happens only behind a proxy that hides them.
