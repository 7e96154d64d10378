# What the fixes of 0.2.0 cost

`pinrank-bench main-job --temp-dir /dev/shm`, three runs of each build in turn, on 32 cores of an AMD EPYC whose host
had other tenants (10 to 20% CPU steal). Every run passed, with no wrong answer.

| | feafbf5 | ed4c20e |
| --- | --- | --- |
| Batch, s | 4.19, 3.66, 2.99 | 3.08, 3.27, 3.11 |
| First row, ms | 90, 25, 47 | 48, 58, 54 |
| Server CPU for a batch, core-s | 36.2, 24.2, 26.2 | 24.9, 31.4, 28.9 |
| Largest node, MiB | 798, 843, 827 | 1,002, 802, 925 |
| Takedown p50, ms | 12.0, 10.2, 8.4 | 22.9, 20.1, 18.4 |
| Slowest of 30 to 42 takedowns, ms | 67, 19, 16 | 347, 34, 31 |

A takedown takes twice as long. By reading, that is the sum of three new steps: the client resolves the table's ID, the
coordinator confirms the token, and it stores evidence before it acknowledges. They were not timed separately. The
takedown of 347 ms misses the p99 target of 150 ms, and was not traced. The batch's figures overlap.

A second measurement, after the later fixes, had 2 to 14% steal:

| | feafbf5 | 6d7fd3e |
| --- | --- | --- |
| Batch, s | 3.45, 2.62, 2.80 | 2.52, 2.99, 2.67 |
| First row, ms | 144, 57, 49 | 52, 50, 58 |
| Server CPU for a batch, core-s | 30.3, 21.6, 24.6 | 23.8, 27.1, 24.1 |
| Largest node, MiB | 830, 920, 867 | 707, 841, 837 |
| Takedown p50, ms | 9, 10, 7 | 22, 20, 20 |
| Slowest of 18 to 35 takedowns, ms | 23, 265, 20 | 290, 47, 73 |

In the first run of 6d7fd3e, the median of five updates was 252 ms. That is the timeout of the comparison for equal
values, and also the time in which a write leaves a paused coordinator. In 20 more runs with smaller blobs, the median was 20 to 69 ms.
Three had takedowns above 250 ms: five each, deletes too, which all waited for that failover, each on another node. The job uses the embedded catalog, so it omits the cost of
confirming etcd's replies.

A third had 0 to 30% steal, the most in the second run of b38a631:

| | feafbf5 | b38a631 |
| --- | --- | --- |
| Batch, s | 4.21, 3.19, 2.95 | 3.26, 5.05, 2.73 |
| First row, ms | 130, 56, 26 | 58, 62, 51 |
| Server CPU for a batch, core-s | 36.0, 29.3, 26.4 | 33.2, 32.4, 27.3 |
| Largest node, MiB | 927, 960, 750 | 899, 1,020, 929 |
| Takedown p50, ms | 10, 11, 11 | 21, 32, 19 |
| Slowest of 28 to 51 takedowns, ms | 50, 65, 268 | 36, 290, 31 |

The released code had 3 to 13% steal, and feafbf5 2 to 4%:

| | feafbf5 | b701290 |
| --- | --- | --- |
| Batch, s | 4.21, 2.63, 2.65 | 3.20, 2.76, 3.18 |
| First row, ms | 110, 48, 51 | 50, 51, 53 |
| Server CPU for a batch, core-s | 32.7, 26.2, 23.6 | 29.7, 25.7, 30.4 |
| Largest node, MiB | 852, 696, 643 | 988, 895, 1,004 |
| Takedown p50, ms | 10, 9, 10 | 21, 19, 18 |
| Slowest of 27 to 43 takedowns, ms | 696, 15, 268 | 68, 45, 32 |
