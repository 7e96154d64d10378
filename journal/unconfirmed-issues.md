# Attempts at the unconfirmed issues

Debug builds on a busy machine, with a network namespace for each host, etcd and MinIO. Each attempt ran once.

| Issue | Attempt | Result |
| --- | --- | --- |
| After a 6 s outage of a versioned store, maintenance and an erasure hung for 5 minutes | 12 outages: dropped packets, resets, a pause and a kill of MinIO, each at 0, 1 and 2.2 s into an erasure, beside `compact` and `gc` | All calls succeeded within 9.6 s. An earlier attempt with 12 outages saw at most 50 s. Removed |
| An ordered scan of 150,000 long IDs was refused with `--request-memory 512MiB` after it had passed | 25 scans each with IDs of 150 and 170 bytes | All 50 passed. An earlier attempt had found a fixed limit between those lengths, which other open reads of the token lower, and no intermittence in 160 scans. Removed |
| An HTTP/1.1 download at 5 kB/s was reset | A blob of 12 MiB, read for 200 s at 1 and 5 kB/s, with three receive buffers | Confirmed, and now listed as minor. With 16 KiB both passed, with 2 MiB both were reset, and with the default only 1 kB/s was. The kernel presumably reopens the window only once a share of the buffer is free, so the node sees no progress for 65 s |
| A coordinator without the search nodes leaves `status` healthy, and its reads fail after 30 s | Its packets to the only search node were dropped | Outdated by the [verdict](health-verdict.md): `status` on the other coordinator named it after 8.7 s, `/readyz` was 503 after 9 s, and a stock Flight search then failed in 0.1 s. Removed |

The other unconfirmed issues were not attempted.
