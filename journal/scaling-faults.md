# Faults that appear only with many nodes or many commits

All runs shared one machine with builds and other benchmarks (load average 15 to 40 on 32 cores), and each
was run once unless stated. docs/benchmarks.md has the scenarios and the current figures.

## 428 nodes on one machine

8 coordinators, 50 search nodes, 370 workers and 3 etcd members, with 370 loaders of 2,000 rows each. These
figures come from the logs of the last rehearsal:

| | |
| --- | --- |
| Loaders that finished | 370 of 370, after 231 to 249 s |
| Writes that loaders retried | 1,838, nearly all after a catalog call timed out |
| Failed requests on nodes | 11,428, of which 11,406 were `create` |
| Expired memberships | 1,293 |

etcd stopped answering within 2 s, and the cluster recovered by itself. The logs do not tell whether the cause
was the number of calls or etcd's share of an overloaded machine.

These changes followed. **Their gains are reasoned about, not measured.**

| Change | Reason |
| --- | --- |
| `--member-ttl-seconds` | An idle node calls the catalog three to four times a TTL. The default stays 3 s, because a longer TTL delays the removal of a dead node |
| The storage controller prefers a coordinator without other roles, as table coordinators do | When workers are also coordinators for a bulk load, the lowest node ID is usually a saturated worker |
| An upload's hedge delays follow its last large transfer | Where every transfer is slow, a hedge only adds load |
| Abandoned large replicas are deleted at once | They held disk space until the upload ended |
| A bulk upsert waits 10 s for a ping of the table's coordinator | The loader's own link delays the reply |
| Background GC every 30 s instead of 15 s | Each collection that raises the floor writes a checkpoint |

Written but not adopted: preferring groups with a local replica, sending consecutive small files to one group,
and a second, 4 s usage probe. Nothing measured them, and they change how bytes are spread over workers.

### Hedges multiplied the load on etcd

The rehearsal was repeated with commit-time confirmation of replicas and timer leases: 3 coordinators,
30 search nodes, 370 workers and 370 loaders on 8 cores, now with a higher CPU priority for etcd. All loaders
finished without a retry, and no membership expired. But most reads were hedges: once every read takes over 25 ms,
each goes to all three members. Each hedge that wins also changes the node's preferred member, and its watches follow.

A call is now hedged no earlier than three times the mean latency of recent reads. One run each; the second build
also added local replicas, and the machine was less busy (load average 44 against 81):

| | Fixed 25 ms | Adaptive |
| --- | --- | --- |
| Start of 403 nodes: reads, of which hedges and retries | 12,330; 5,187 | 7,031; 128 |
| Load: reads, of which hedges and retries | 21,404; 13,182 | 8,826; 1,516 |
| Load: reopened watches | 1,017 | 353 |
| Load: duration; etcd's CPU time | 14.2 s; 13 s | 9.0 s; 7 s |

One cost still grows with nodes x nodes: every coordinator watches the members, so starting 370 workers with the
coordinator role sent 88,000 events. Workers with only the fetch role do not watch them.

## Memory grew with the number of commits

Over 100,000 commits, latency, start-up time and the catalog without its request IDs stayed flat. The peak memory
of one node did not: 517 MiB after 10,000 commits, 1,032 after 50,000 and 1,376 after 100,000, while its
segments took about 60 MB.

**Wrong guess:** a cache with an entry for each version. The snapshot, route, mask and GC caches are all bounded.
What differed between nodes was the thread count. In one cluster, a node with 12 threads stayed near 130 MiB, one
with 53 grew to 519 MiB and one with 92 to 1,009 MiB. A burst of file operations starts dozens of blocking
threads. tokio ends one after 10 idle seconds, which under steady commits hardly ever happened, and mimalloc
keeps pages for each thread.

Anonymous memory of the largest node in MiB, with `--search-threads 1` and about 140 commits a second:

| | 60 s | 160 s | 260 s | 340 s |
| --- | --- | --- | --- | --- |
| Before | 388 | 810 | 1,009 | |
| `MIMALLOC_PURGE_DELAY=0 MIMALLOC_ALLOW_THP=0` | 103 | 135 | 164 | |
| Blocking threads end after 200 idle ms (chosen) | 253 | 243 | 225 | 263 |

The allocator settings give the smallest process, but it still grew, and they disable the huge pages that scans
use. The chosen change was observed for 48,784 versions.

**That run was too short.** Over the full 100,000 commits the peak still rose in every round. The wrong guess above was
half right: the cache of live-row masks is bounded, at 64 MiB, but each delete added an entry of about 3 kB, and only
that bound removed any. With the allocator returning memory at once, a node grew until about 25,000 commits and then
stayed near 105 MiB. With the default allocator the growth continued; fragmentation around those long-lived entries is
the likely cause. Masks now expire after 30 idle seconds. Peak resident memory of a node in MiB:

| After commits | 10,000 | 20,000 | 40,000 | 60,000 | 80,000 | 100,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Before, at 90 commits a second | 271 | 295 | 368 | 433 | 472 | 538 |
| After, at 170 commits a second | 417 | 481 | 529 | 529 | 529 | 529 |

The comparison is not clean. The builds differ in other changes, the plateau depends on the commit rate, and the first
run became faster as the machine's load fell. Only the absence of a trend in the second is established.

A third run said nothing, because the node that the scenario restarts in each round happened to be the one that
commits. It now restarts the smallest node. The fourth, on a later build, 8 cores and 205 commits a second, was flat
from 30,000 commits on, but at 828 MiB. The cause of that higher plateau was not isolated.

The main job with faults (30,000 rows, 4 nodes), alternating: 10.1, 7.4 and 9.6 GB/s before, and 9.7, 8.6 and
8.5 after. A node's peak in that short job was higher after: 739, 804 and 682 MiB against 686, 689 and 652. The
two binaries also differ by changes to the scan, so that difference is not attributed.

Request IDs reached 8.3 MB. They expire after 65 minutes, longer than this run; a test with a paused clock covers that.
With the default hour of retention, 50,000 one-row upserts left 14.1 MB of log records, and commit p50 (18.6 ms
first, 19.7 ms last) and start-up time (117 ms, 69 ms) did not grow.

## 1,751 segments on a search node with two tiny tables

Bounded. A node keeps a segment for 60 s after compaction replaces it, so the count follows the write rate. With
one-row upserts at 50 to 70 a second, the largest count after each 10,000 commits was 1,613, 1,625, 1,671, 2,203
and 1,835. A sample between rounds showed up to 2,425 segments and 32 MB on a node. They count toward the memory
budget and are evicted first, so nothing was changed.

## 650 MiB on a node during a 328 GB stream

Bounded. During such a stream on 4 nodes, the largest reached 810 MiB after 12 s, and stayed between 771 and 821
until the stream ended at about 44 s. A second stream moved it to between 943 and 979 MiB, when its thread
count rose from 78 to 102; another node rose from 250 to 710 MiB.

| Setting | Stream | Peak of a node, MiB | GB/s |
| --- | --- | --- | --- |
| Default | First 328 GB | 863 | 7.6 over both |
| `TOKIO_WORKER_THREADS=4` | 131 GB | 781 | 8.6 |
| `MIMALLOC_ALLOW_THP=0` | 131 GB | 681 | 8.8 |
| `--search-threads 1` | 66 GB | 513 | 9.0 |
| `MIMALLOC_PURGE_DELAY=0`, in the client too | 66 GB | 323 | 6.8 |

So more than half is freed memory that the allocator keeps for reuse. The default stays, because returning it
at once was the slowest run.

## Two faults of the measurement

The pause scenario first reported a client peak of 841 MiB, against 249 MiB without pauses. The oracle had run
between the two batches, and the peak is that of the whole process. With the oracle last, the peaks are 293 and 306 MiB.

Of four clusters started at the same moment with `--port 0`, one failed with "Address already in use".
`cluster up` released the ports that it chose before its nodes bound them. It now reserves them.
