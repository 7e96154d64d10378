# A recovery of etcd started over while a member replayed its log

**Found by:** Two failures of `etcd_recovers_from_a_corrupted_log_while_another_member_rejoins` on a busy machine.

**Symptom:** A recovery took three attempts and over 30 s, so requests failed. In one attempt, the emptied member exited with
`error validating peerURLs`. In the next, its supervisor stopped it for a lack of voters.

**Cause:** A starting etcd reports each earlier membership while it replays its log. The supervisors took such a membership for the
current one, both for the emptied member's flags and for counting the running voters.

**Fix:** For the first 20 s of a recovery, they use the memberships that the hosts have read from their logs.

**Test:** `a_recovery_is_not_restarted_while_members_replay_earlier_memberships`.

**Cost and wrong guesses:** If a leader changes the membership before a member has voted, its supervisor notices up to 20 s later.
The first suspect was another test process that took a stopped host's ports. Those are reserved too, but the test failed again in a
network namespace of its own.
