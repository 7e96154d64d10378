# Streams to stock Flight clients

## Copies

`DoGet` passed each batch through Arrow's Flight encoder and then prost, and each copied the blobs. The
server now takes the buffers from Arrow's `StreamEncoder`, writes the gRPC and protobuf prefixes itself,
and hands the assembler's buffers to HTTP/2.

Both versions alternated on one cluster, with the switches and under the conditions of
[fetch-trade-offs.md](fetch-trade-offs.md): 20,000 rows on tmpfs, 24 queries, a pyarrow client.

| Variant | Connections | GB/s | CPU s/GB |
| --- | --- | --- | --- |
| Stock encoder | 1 | 1.99 (1.56 to 2.13) | 2.23 (2.04 to 2.50) |
| **No copies** | 1 | 1.79 (1.47 to 2.28) | 2.30 (1.94 to 2.50) |
| No copies, messages of 300 KiB instead of 1 MiB | 1 | 1.66 (1.66 to 1.96) | 2.42 (2.37 to 2.52) |
| No copies, messages of 3 MiB | 1 | 1.43 (1.34 to 1.84) | 2.43 (2.12 to 2.52) |
| Stock encoder | 6 | 2.60 (2.38 to 2.64) | 2.44 (2.43 to 2.56) |
| **No copies** | 6 | 3.00 (2.77 to 3.01) | 2.13 (2.12 to 2.27) |

We expected one connection to gain most, and it gained nothing measurable. The likely limit there is
pyarrow, which receives and copies on one thread. The change is kept for its 15% when the cores are full.

## Message size

Messages grew from 1 to 3 MiB because a stock client's cost for each was a sixth of a profile. Builds that differ only
in that size then alternated three times on an idle machine (`peers --rows 20000 --queries 40`; medians of 3 runs):

| Messages | 1 connection: GB/s | CPU s/GB | 6 connections: GB/s | CPU s/GB |
| --- | --- | --- | --- | --- |
| 1 MiB | 2.73, 2.21, 2.44 | 1.89, 2.34, 2.11 | 3.83, 3.31, 3.70 | 1.77, 2.08, 1.87 |
| 3 MiB | 2.60, 2.65, 2.45 | 1.90, 1.85, 2.02 | 3.51, 3.66, 3.49 | 1.98, 1.89, 1.97 |

**The difference is within the noise**, so the profile's gain is not confirmed.

## Stalled consumers

A large Flight stream reserves about 40 MiB of the coordinator's 1.5 GiB for as long as its consumer
stalls, so 40 of them were enough to refuse editors. A timeout for idle consumers was rejected, because a
batch job may legitimately pause. A size threshold alone is not enough either: small streams can fill
the rest. Now any read that outlives its first block, and any reservation above 4 MiB, must leave 256 MiB
free. `python/tests/package/test_availability.py` fills a coordinator with both kinds.

That test once opened 2,000 small streams without a refusal. **Wrong guess:** that messages of 3 MiB left results
queued on the node after their reservations had ended. It also happened with 1 MiB, and the node stayed near 1.1 GB while
the client grew to 14 GB: gRPC had enlarged its receive window until whole results fit. With the client's probing off,
40 of 40 runs were refused at the same stream.

## Dictionaries

Results have none, because tables store the values. A write resent a whole dictionary in one message and
sized its batches by their keys, so 1 MiB of keys could expand without bound on the coordinator. The client
now measures the referenced values and sends those. Its cost in bandwidth was not measured.
