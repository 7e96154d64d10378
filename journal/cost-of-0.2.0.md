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
