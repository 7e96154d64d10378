# Recovering from the loss of the etcd leader

## Problem

Service must be back within 3 s. Two runs on virtual machines took 1.3 and 2.7 s, and one takedown waited 2.9 s.

## Where the time went

Three members of etcd 3.5.30 ran on one busy machine under the history recorder, and the leader was killed 8 times. Reads waited
0.9 to 1.8 s, which is the election: each follower draws a timeout from 1 to 2 s, and the first to expire wins. But in all 8
trials some write waited 2.3 to 2.6 s, however soon the election ended.

A follower forwards a write to the leader that it knows, and never answers if that leader is gone. The client hedged after 750 ms, so
both survivors soon had such a write, and it ran at most one attempt on an endpoint. Nothing was sent again until the first attempt timed out after 2 s.
An election that ended later than that lost the second round too, which fits the 2.7 s.

## Options

| Option | Assessment |
| --- | --- |
| A shorter attempt timeout | Not built. A write that is only slow, as on a slow disk, would never get its reply |
| Send again when any reply shows a higher Raft term | Not built. It would save up to 300 ms, but depends on other traffic |
| **Send an idempotent write to the next endpoint every 300 ms, and keep the earlier attempts** | Chosen. The delay is at least three times the mean read latency, so an overloaded etcd gets fewer repeats |
| **Heartbeats every 50 ms and an election timeout of 500 ms** | Chosen. A split vote costs a second timeout, so the default's bad case was up to 4 s |
| A timeout of 250 ms | Not tried. Busy hosts stall for 100 to 200 ms |

**A mistake.** The first version restarted the hedge delay whenever an older attempt failed. From 2 s on, old attempts time out at the
rate at which they were sent, so no new one was due. A simulation over election times up to 3 s found it. The delay now counts from
the start of the newest attempt.

## Results

Longest wait in each trial, in seconds. No request failed. The two changes were measured only together, but reads show the timeout's share alone.

| Fault | Reads | Writes |
| --- | --- | --- |
| Killed 8 times, before | 0.94 to 1.76 | 2.27 to 2.60 |
| Killed 8 times, after | 0.52 to 0.83 | 0.63 to 0.94 |
| Paused 8 times, after | 0.54 to 0.82 | 0.62 to 1.32 |

A paused leader takes one of the client's turns, whereas a dead one refuses at once. 25 stalls of the leader for 200 ms and 25 for 400 ms caused no
election. No trial had a split vote.

In one run on virtual machines, the outage then lasted 0.56 s and the slowest takedown took 0.68 s.
