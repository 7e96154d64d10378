# A damaged etcd member gave wrong answers

**Found by:** A model that reviewed the recorded limits. The tests below then reproduced it.

**Symptom:** A member with a flipped bit in a record's key reported that key as absent, or returned its previous value. A damaged
member kept serving until some member restarted, and a single member started with a damaged key.

**Cause:** A checksum covers only an entry that is returned. Databases were compared only at a start, and only by `pinrank host`.

**Fix:**

- A node repeats each read on a second member, at the reply's revision and without values, and compares the keys, their revisions and
  their count. A reply that one member contradicts and none confirms is refused, and the call moves to another member. A
  transaction also reads a key that it wrote, or else the keys that it compared, so its outcome is confirmed too.
- Each supervisor compares the members' hashes every 10 s, or after 50 times the duration of its last comparison. A member that a
  quorum outvotes rejoins with a copy. [Two members that differ](bug-two-differing-members-stop.md) have their own rule.
- A single member verifies the checksum of each current record before it starts, and that each deletion follows a record of its key.

**Test:** `a_member_that_has_lost_records_is_outvoted`, `key_that_one_member_has_lost_is_read_from_another`,
`compare_with_a_lost_key_is_not_reported`, `a_member_whose_database_is_damaged_while_it_runs_is_replaced`,
`the_only_member_does_not_start_with_a_damaged_key`.

**Cost:** With several endpoints, each catalog read and each conditional write of data takes one more round trip. The second member
answers from its own state, and asks the leader only if it lags. Each comparison of hashes reads every database.

**Wrong guesses:** That confirming only "absent" would do: a lost newest record revives an old head. And that a transaction's compares
cannot be confirmed because only one member replies: their effect can be read from the history of another.

**What remains:** A node that reaches no second member within 1 s trusts the first, because refusing would stop a node whose other
endpoints are partitioned or outdated. `lost_key_is_not_reported_as_absent_while_no_intact_member_answers` is an expected failure.
Nor are watch events confirmed, which come from the database only while a watch catches up, or the success of a write that changes
only keys under `cluster/`.
