# Faults of the etcd rejoin procedure

A starting member removes itself and joins again as a learner (docs/deployment.md).

## A disk is lost while another member rejoins

Of three members, only two vote until the learner is promoted. If one of those loses its disk, there is no quorum to
remove it, although only a minority of the disks is gone.

| Option | Verdict |
| --- | --- |
| `--force-new-cluster` on the survivor | It cannot tell a lost disk from a partition, so it could split the cluster |
| **The empty member votes under its old ID** | Chosen. With two voters, every commit is on both, and the empty one cannot win an election |

**Wrong first version:** it trusted the survivor's member list if the learner also said that it was a learner. But the
lost member may have been the only one to know that the promotion was committed, and may have committed an entry with
the learner alone. This was found by reasoning. A learner now writes a key before it asks for its promotion, and
the empty member waits if that key names the learner. That trades a possible loss for an outage that needs an operator.

It also used `etcdctl member list`, which needs a quorum from etcd 3.5 on. The peer port's `/members` does not. That
port offers HTTP/2 in its TLS handshake and then fails such requests, so `curl` needs `--http1.1`.

## One of five members restarts while another is down

Five members had never been tested. The restarted one removed itself, and etcd then refused to add it, with
"unhealthy cluster", until the dead member returned: `--strict-reconfig-check` requires a connection to every voter,
even for a learner. The check is now off. The script removes a member only after the others have answered a
linearizable read, and a learner does not count toward the quorum. The rejoin then took 4 s.

The nine deployment tests of that time passed with etcd 3.4.16, 3.4.23 and 3.5.16.

## A bootstrap marker that outlived the first start

`etcd_recovers_from_a_lost_disk_while_another_member_rejoins` timed out once. Its log showed two defects.

**An emptied member started as part of a new cluster**, without `--bootstrap`. The promotion loop deleted the marker
once etcd's log existed, and then checked whether the member voted. If etcd created its log between those two steps, the
loop ended and the marker stayed. A member that later lost only its `etcd` directory could then vote with an empty log.
The marker is now deleted, durably, before etcd starts. The cost: if the first start fails before a quorum has
formed and before etcd has written a log, the operator must pass `--bootstrap` again.

**It then ran for 90 s under a removed ID**, while the script tried to promote the learner that had replaced it. We had
assumed that a removed member always exits. Started alternately with an empty directory and with the one that this left,
etcd 3.4.16 was still running after 3 s in 8 of 32 starts. The script now restarts etcd if it did not register the
learner itself and a quorum does not list the host as a voter.

Each defect has a test that failed before its fix.
