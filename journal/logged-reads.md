# Reads through etcd's log

## Problem

On virtual machines, one of eight losses of the etcd leader stopped all requests for 8.5 s. In 13 of 13 further
pauses, one survivor answered no read for about 8 s, although it accepted writes after 1 to 2.5 s. etcd 3.4.16 drops
a read's request to the leader during a leader change, and that member's read loop then waits for its 7 s timeout
(etcd issue 9566; pull request 14258 changed this in later 3.4 releases). Hedging hides one blocked member. We infer
that both were blocked in the long outage.

## Options

| Option | Verdict |
| --- | --- |
| Require a newer etcd | Recommended anyway, but conda-forge has only this one |
| Send every read through the log | Reasoned about: an fsync on the path of every query |
| **Send it through the log as a late hedge** | Chosen |

etcd logs a transaction if either branch has a write, so the read gets a deletion of a key that never exists. That
changes no revision. The hedge starts after 1.5 s, and after 75 ms while the last read was answered that way:
otherwise a commit would wait 1.5 s for each of its reads.

`measure_read_outage_of_each_member` pauses the leader and gives each client only one survivor. The longest read in
seconds, with each `fdatasync` delayed by 20 ms through `strace`:

| | Four runs |
| --- | --- |
| Before | 9.7, 9.3, 9.6, 10.2 |
| After | 1.9, 2.1, 2.1, 1.9 |

The same path repeats a read whose revision is too low (code-review.md).
