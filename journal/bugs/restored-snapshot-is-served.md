# A node served a restored catalog while the better informed nodes were down

**Found by:** A model that reviewed the recorded limits. The first test below then reproduced it with `etcdutl`.

**Symptom:** A node that had been down or paused since before a backup served that backup, until another node disproved it.

**Cause:** Only evidence that was newer than the backup showed a restore.

**Fix:** The catalog itself shows it. An entry of etcd's log raises the revision by at most 1, so the log's index minus the revision
never decreases. A restore keeps the revision and starts a new log. The first node stores that offset in the catalog, and each start
and each new connection compares it with etcd's status. After a restore, no node serves until every registered node has verified the
catalog against its own evidence, or an operator accepts it. A plain restart waits for no node.

**Test:** `a_restored_snapshot_waits_for_the_nodes_that_can_disprove_it`,
`a_node_that_was_paused_since_before_a_snapshot_does_not_serve_it`, `the_operator_accepts_one_restore_of_a_snapshot`,
`a_current_snapshot_needs_no_operator_once_all_nodes_start`.

**Cost and alternatives:** One status call for each new connection. Moving etcd by a current snapshot restarts the nodes, and needs
all of them or `--accept-rollback`. etcd's cluster ID would not do, because a restore with the same URLs and token reproduces it.

**What remains, and why:** A copy of the catalog's files keeps its log, and a snapshot of an earlier release has no stored offset.
Take two runs in which node B stops and the files are copied. In the first, node A and the catalog then lose power, and A never
returns. In the second, A commits a delete and dies, and the copy is put back. B's disk and the catalog are equal byte for byte in both
runs, and A is silent, so B must act alike; and it must start in the first, which is a restart with one dead machine. Nothing else can
inform it: there may be no store, other workers may be down too, and a new client has seen nothing.
`a_node_that_was_down_since_before_a_backup_does_not_serve_it` stays an expected failure. Likewise, a snapshot does not list a
node that joined after it. If only that node saw the later writes and it is down, the listed nodes see exactly what they would see
after a move by a current snapshot. Refusing every snapshot would only ask the operator, who has no more evidence, to accept each one.
Storing the evidence of each write on every node before its acknowledgment would tell the runs apart, but would stop all writes
whenever one node is down. A majority would not do either: a majority of the nodes may be lost while the store has every file.

**Changed in 0.3.0.** The two runs are still equal, but "it must start in the first" was a choice. A stopped cluster now
[waits for its coordinators](../catalog-history.md#restores-from-files-and-nodes-that-join-a-copy), and the expected failure is an ordinary test.
