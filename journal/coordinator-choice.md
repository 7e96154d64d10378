# Choosing a coordinator by latency

## Problem

A client took the less busy of two coordinators, which gives a share of about 1 / latency. On real machines, one that
had lost 12% of its CPU still got three quarters of a normal share, and any share above 1% of all searches decides a p99.
A client with one search at a time has no pending calls to compare at all.

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| The faster of two random coordinators | With two coordinators, every client herds onto one, and the other gets no samples |
| Eject a coordinator above a threshold | Without load it is fast again, so it oscillates |
| Compare mean latencies | A coordinator with few samples is compared across time, with the stalls of search nodes mixed in |
| Hedge every search after a percentile | Expensive filters would spend the budget that a pause needs, and be as slow anywhere else |
| A share that falls continuously with the ratio to the median | Chosen |

Each sample is divided by the mean of all coordinators at that moment. A dead band of 10% keeps equal coordinators equal, and a
smooth weighted round robin adds no variance of its own. A search that passes its hedge delay counts at once, so a coordinator
that answers pings but no searches becomes slow without any search ending.

Pings used to start after 20 ms, below the median search, so nearly every search of a small client cost one. They now start after the
mean latency. That delays the detection of a pause by as much.

## Results

The unit tests model each coordinator as a queue that is half busy. Searches in each second, as a percentage of an equal share:

| Clients, 6 coordinators | All equal | One at quarter speed, after 15 s | 25 s after it recovered |
| --- | --- | --- | --- |
| 1 | 94 to 103 | 4 to 5 | 97 to 102 |
| 8 | 93 to 104 | 4 to 7 | 98 to 102 |
| 400 | 91 to 111 | 3 to 7 | 40 to 46 |

So 400 separate clients return slowly: each probes that coordinator about twice a minute.

`pinrank-bench machine` on four shared cores of one machine, with 3 coordinators, 100,000 rows, 900 searches and 5 takedowns a second.
One run; no request failed. Each fault lasts for 9 s of its window.

| Window | Searches on each coordinator | Editors' p99 | Takedowns' maximum |
| --- | --- | --- | --- |
| No fault | 3,017, 3,003, 3,002 | 27 ms | 29 ms |
| One at half speed | 3,965, 3,987, **1,029** | 27 ms | 24 ms |
| The next | 3,020, 3,013, 2,902 | 21 ms | 19 ms |
| One paused; by the takedown's delay, the table's | **293**, 4,355, 4,447 | 22 ms | 268 ms |
| Another paused | 4,309, 4,311, **270** | 26 ms | 21 ms |
| The etcd leader killed | 3,085, 3,041, 3,049 | 1,067 ms | 1,046 ms |
