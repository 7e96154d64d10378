# A watch on a paused etcd member

## Problem

With the etcd leader paused, search nodes on virtual machines refused 17,000 parts as still loading. Coordinators
read for every query, so they left the paused member after one 25 ms hedge. A search node hardly reads, and its watch
moved only after an idle period and a failed probe: up to 3.8 s. Meanwhile each new version cost 10 ms of waiting for
the watch and then a read that was hedged only after 250 ms, against a part's limit of 25 ms.

## Options

| Option | Verdict |
| --- | --- |
| Probe more often | Reasoned about: every idle node would pay for it all the time |
| Move all watches when another endpoint wins a hedge | Reasoned about: on a busy etcd that happens constantly, and a new watch lags by up to 100 ms |
| Send the log record with each part | Reasoned about: it enlarges every message for a rare event |
| **Treat a request for an unknown version as evidence** | Chosen |

The read of a few log records is now hedged after 25 ms. Once it has overtaken the watch, requests stop waiting for
the watch, and 150 ms later the watch is reopened, at most once in 2 s. The three changes were measured only together.

18 search nodes, 3 coordinators and 3 etcd 3.4.16 members on 8 cores of a busy machine, with 400 searches and
5 takedowns a second. The leader was paused four times for 6 s. Alternating runs; no request failed in any:

| | Refused parts |
| --- | --- |
| Before | 903, 203, 67 |
| After | 30, 27, 48 |

Without a fault, one 4 s period had 18 refusals, so the remainder is within this machine's noise.
