# When a restarted etcd member may vote

## Problem

Release 0.1.0 used shell scripts. A starting member rejoined as a learner if the others had a quorum, and otherwise
started from its disk, unless the operator passed `--restored-disk`. An audit reverted one member's disk during a
shifting partition: it saw no quorum, resumed, and elected a lagging member. Three acknowledged deletes were lost
with one bad disk. From the inside, that start looks exactly like the one after a power loss.

## Options

| Option | Verdict |
| --- | --- |
| Recognize an old disk locally: boot ID, inode times, a counter | A reverted virtual machine restores all of them |
| Resume after a timeout | A guess; a partition can last longer |
| Resume once all hosts answer, and let Raft elect | The lagging and the old member can still outvote the current one |
| `--force-new-cluster` on the newest log | Until the learners are promoted, every new commit is on one disk |
| Compare logs while some members keep running | A running candidate may hold a vote that the restarted member has forgotten. Excluding that needs a bound on message delays |
| **Stop all members, then start exactly a quorum that includes the newest log** | Chosen |

A commit is on a majority of the disks, and only a minority is bad, so one intact disk has it. The newest log of all,
in Raft's order, then has it too. If exactly a quorum runs, each election needs that log's vote. The other members of
that quorum may be old or even empty, which replaces the special case of two voters below.

**The cost:** without a quorum, recovery needs an answer from every member's host, where plain Raft needs a majority. That
is inherent: two answers of three cannot distinguish "the third is dead" from "the third has the only intact copy". The
operator can supply the missing fact, by starting the host with an empty disk or with `--lost-host`.

Details that the design needed:

- **Two plans must not run at once.** Inspections are not atomic, and disks change between them. Each report has a nonce, a
  plan names all nonces, every host accepts it, and a host that has decided to start accepts no other.
- **The reports use etcd's peer port**, which the supervisor holds while etcd is stopped. A fifth port would have failed
  behind existing firewalls only at the next power loss. Holding the port also proves that etcd is not running.
- **The supervisor parses the write-ahead log.** etcd's status has no last term, its client port serves nothing before a
  quorum exists, and a started member may already vote. The membership comes from the snapshot's JSON and the entries
  after it. This ties `pinrank host` to etcd 3.4 to 3.6, and it refuses other versions.
- **A failing etcd is not a lost disk.** A full disk fails as a damaged database does. Such a member is only avoided; if
  it alone has the newest log, the recovery keeps trying it.
- **One rejoin at a time.** Two overlapping rejoins among five left three voters, and so commits on two disks. Adding the
  learner first would exclude that, but etcd refuses a second member with the same peer URL. A compare-and-swap on a key
  now reserves the removal, and the disk is discarded only after the learner has been accepted.

Later, [the disks also had to agree](etcd-disk-agreement.md), and a bootstrap became a plan too.

One state still waits for an operator: a learner whose promotion is in the log has entries that no voter has. They may
have been committed with a lost disk, and a member that believes it is a learner never campaigns.

## A clean restart while a host is gone

With one host of three dead, a SIGTERM and restart of a second stopped the cluster until an operator passed `--lost-host`. A stress test watched that for 60 s.
To Raft, a member that returns with its current disk was only paused. So the question is how to prove a disk current. The options were reasoned.

| Option | Verdict |
| --- | --- |
| A marker on the disk, deleted at the start | An image of the stopped machine has it, and that is the most common image |
| Compare the log with the running member's | That one may have been cut off while the other two committed |
| A key in etcd | Consuming it needs the quorum that is missing |
| All peers remember the stop | One confirms a start, and another later confirms the image of the same stop |
| One peer stores a ticket on its disk | Its own old disk revives the ticket, and each recovery would have to revoke all tickets |
| **One peer keeps a ticket in memory, while its own etcd process runs** | Chosen. Every other way for that member ID to vote again is a recovery, which stops the witness too |

The price is that two members cannot stop together. The witness polls twice a second, because etcd holds its peer port and a fifth port would fail behind firewalls. It does so even with a quorum,
so the third host may also die during the restart. A member that has accepted a plan ignores a late confirmation: the plan's safety needs exactly a quorum to run. With a quorum of the others, a member still rejoins,
which compares its database first. Without one, a digest shows that the database has not changed since the stop.

In the stress test's script, on a busy machine, the longest wait of a request across the restart was 3.2 s, and none failed.

### A second witness

A test showed the price of one witness: A stops cleanly, its witness C crashes, and A waits although B has run throughout. No rule can let B confirm that start. B would have to hold a ticket too,
and it sees the same in a second history: B is cut off, C confirms A's start, A and C commit, C crashes, and A's disk returns to the stop. If B confirms that, A and B elect a leader without those commits,
with only one bad disk. Confirmations from a majority are safe, but of three members that is both, which is worse than one.

## Simulation

`host::etcd::tests::simulation` drives the real decision functions on a model of Raft with three and five members. It
draws partitions, kills, power losses, stale inspections, and old or empty disks for a minority. It requires that no
acknowledged entry is replaced, that a quorum is always a majority of the hosts, and that all members vote in the end.
It catches both rules of the scripts within its 200 default seeds; `PINRANK_SEED_COUNT` runs more. With 20,000 seeds
for each size, no run failed, and 41 of the 40,000 ended in the unresolved promotion above, which the test accepts.

Further runs add clean stops, to which disks revert. They catch a host that trusts its own record, and a witness that keeps tickets across its restart.

**Wrong first version of the ticket:** it stayed valid during a rejoin, because a removed member with a current disk is safe in Raft. Seed 30 lost an entry. The member removed itself, lost the quorum, resumed, and led the two
others, of which one had not applied the removal. It committed an entry on itself and one voter, whose disk then reverted, and a recovery ignores the logs of removed members. A rejoin now deletes the ticket first.
A disk that reverts to it is a bad disk, and so no other may be.

**Wrong first version:** a recovery ignored a silent host that every answering log listed as a learner, by the argument
that an intact voter would have recorded its promotion. Seed 2065 of 3,000 lost 86 entries. The intact voter had since
discarded its disk in an ordinary rejoin, so the only log left was an old one. Now every host must answer.

**A livelock**, in 2 of 20,000 seeds with five members: a member with an empty or outdated membership counted too few
running voters, and stopped the recovery that it was part of. It now counts by the newest log's membership, but
only until it votes or a leader changes its own. Without that last condition, 2 other seeds waited forever, because the member with
the newest log had been removed and did not know it.

## Other faults of the scripts

| Fault | Now |
| --- | --- |
| A peer certificate did not match the source address, and nothing was logged | That check is off, because every certificate of the authority has full control. A TLS handshake in memory checks the host's own certificate at the start. The tests' hosts are 127.0.0.2, whose connections come from 127.0.0.1 |
| An `ETCD_*` variable stopped etcd after the wipe | Checked first. etcd has no dry run, but it validates its settings before it fails on `--data-dir=/dev/null` |
| A user without the role root could not compact | The node asks to compact a future revision at its start, which tests the permission and changes nothing |

# Faults of the shell scripts' rejoin procedure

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
