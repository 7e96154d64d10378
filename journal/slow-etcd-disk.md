# A slow disk under the etcd leader

## Problem

With the leader's disk at 20 IOPS, requests waited up to 8.5 s. etcd keeps a leader as long as it sends heartbeats,
and a request that makes several catalog calls waits for that disk in each.

## Options

| Option | Verdict |
| --- | --- |
| Hedge to other members | Already done. They all wait for the leader |
| Nodes ask for a leadership transfer when calls are slow | Reasoned about: they cannot tell a slow disk from overload or their own network, and hundreds would ask at once |
| **The member's own supervisor times its disk** | Chosen. It has the evidence, and only one acts |

Three etcd 3.4.16 members and three nodes on one busy machine, under the history recorder. `strace` delayed each
`fdatasync` of the leader and its supervisor by 400 ms for 10 s. Longest wait in seconds, two runs each; no request failed:

| | Read | Read with blobs | Upsert | Any request |
| --- | --- | --- | --- | --- |
| Before | 2.4, 1.5 | 7.3, 8.8 | 8.4, 8.1 | 9.8, 9.5 |
| After | 1.2, 1.1 | 3.3, 2.0 | 3.3, 0.1 | 3.3, 2.1 |

The transfer ended about 3 s into the fault. Before, the waits were bounded only by the fault's length.

## A disk that is really slow

The [third audit](promise-audit.md) saw a transfer that ended only with the fault, after 10 s. `strace` had delayed
only `fdatasync`, whereas a slow disk also delays reads. We repeated the fault (20 IOPS and 1 MiB/s for 10 s) on seven
machines under the recorder and the mixed load, with a timestamped shell trace in memory. Seconds:

| Script | Finding a successor | `move-leader` | Longest wait of a request |
| --- | --- | --- | --- |
| Old, `awk` not in the page cache (`fincore`) | 2.2 | etcd elected another leader first | 2.7 |
| | **9.4** | 0.2, after the fault | 10.0 |
| Old, `awk` had run before | 0.5 | **5.8** | 8.0 |
| | 5.6 | etcd elected another leader first | 4.9 |
| **Parsing with shell builtins**, six trials | 0.3, 0.8, 0.8, 0.7, 3.5, 1.5 | 1.1, 1.2, 0.6, 1.3, elected first, 1.8 | 3.2, 3.8, 2.4, 2.9, 3.4, 5.2 |

No request failed, and the checkers found no violation. Both of the audit's candidates were real. Loading 155 KB of
`awk` behind etcd's writes reproduced the whole stall, and is fixed. The other remains: `move-leader` goes through
the slow leader, and the trial of 5.8 s advanced three terms. We did not find why the status query took 5.6 and 3.5 s
in two trials, despite its timeouts of 1 s. In both, etcd stalled enough to lose the leadership by itself.

Stopping the process for an election timeout would need neither the disk nor another program. It was rejected untried:
the supervisor must still ask who leads and whether the others have a quorum, and etcd 3.4.16 revokes leases when a
paused leader resumes.
