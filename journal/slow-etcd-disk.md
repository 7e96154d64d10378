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
