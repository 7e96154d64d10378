# A write that only a damaged etcd member had applied was acknowledged

**Found by:** A model that read the catalog client. Another reproduced it with three etcd members, two of them behind a delay of 400 ms.

**Symptom:** One member had lost a table's head. A second create of that table succeeded on that member alone, etcd was compacted before
the node's [confirmation](damaged-running-etcd-member.md) arrived, and the create was acknowledged. Without the compaction it got `ALREADY_EXISTS`.

**Cause:** A compacted revision counted as the confirmation of a write, so that erasures, which compact, would make no outcome unknown.

**Fix:** The node then compares the reply with another member's current state, by a linearizable read. Equal keys and revisions confirm it.
Otherwise the outcome is unknown, as after a lost reply.

**Test:** `write_with_a_compacted_revision_is_reported_only_if_another_member_agrees`.

**Cost:** One more round trip for such a write. On intact members, its outcome is unknown if its key is also rewritten before that read,
or if no other member answers the read within 1 s.
