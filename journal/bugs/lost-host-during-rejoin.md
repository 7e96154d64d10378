# `--lost-host` cannot recover from a loss during a rejoin (open)

**Found by:** An independent model's test of the runbooks, on real etcd hosts.

**Symptom:** Host C was lost while A was a learner. With `--lost-host C`, the others reported for good that committed entries may be lost.

**Cause:** The two voters were B and C, so B has every commit, but a quorum needs C's vote.

**Fix:** Only the message: it now names the remedy, a replacement with C's address and an empty disk, and the manual lists it. A would have to vote under C's ID
at another peer URL. `--force-new-cluster` on B would keep commits on one disk until a learner is promoted, which [the design](../etcd-rejoin.md) excludes.
Neither was built.

**Test:** A row of `the_operator_can_declare_a_minority_lost`, and the expected failure `test_lost_host_is_recovered_from_while_another_rejoins`.

**Cost:** None.
