# The native protocol, and how a client pulls a plan

## Problem

On the small machines that pinrank targets, a small RPC costs 120 to 190 µs of CPU, and a blob may
cross the network only once. So the client, not the coordinator, has to fetch the blobs. It must
also survive the loss of its coordinator in the middle of a 32.8 GB result. The choices below were
reasoned, not measured, unless they give a figure.

## Transport

| Option | Verdict |
| --- | --- |
| gRPC for everything | One stack, but it cannot hand a socket to `sendfile`, and each message needs a handwritten prost type because the build has no protoc |
| Framed TCP on a third port | Simple, but every firewall rule, URL and certificate check doubles |
| Framed TCP on Flight's port | **Chosen.** The first byte, or ALPN under TLS, tells the protocols apart |

Calls are unary, multiplexed, and encoded with postcard from the types that the code already has.
Bulk calls use a second connection, so a takedown's 4 KiB segment never waits behind a 32 MiB pack.
Writes and actions stay on Flight, even for our own client: they are rare, and their logic exists once.

A peer that times out is *suspect* until it answers a ping. A penalty for a fixed time would keep a
healthy node idle after one slow reply, and would retry a paused one with real requests.

## Plan blocks are pulled

A pushed stream needs flow control of its own. A pull has it for free, and a cursor becomes a mere
cache: `NextBlock` names an offset, so a repeat or a resume on another coordinator needs no new logic.
A result without blobs that fits in one block, which is every editor's search, takes one round trip
and no catalog write.

## Signatures

The starting design signs each handle with a short, refreshable expiry. A stalled consumer would
then have up to 4,000 handles to refresh. Instead a handle is signed once, for its lease, and a separate
*grant* says that the lease was alive a moment ago. The heartbeat that confirms the lease returns
the next grant, so a refresh costs one signature.

A grant lasts 30 s, so that blobs keep flowing during a catalog failover. That does not weaken P4:
files are immutable, the heartbeat stops the stream within a second, and success is reported only after the
lease is confirmed once more.

## When the lease is taken

Granting the lease while ranking would save two catalog writes of latency, but every refused or
cancelled request would leave a lease behind for 60 s. The pin already protects the snapshot, so the
lease is taken after the first block, or after 5 s.

## Partitions

A ticket that repeats the whole request costs partitions × queries. A server-side plan would need
shared state. A partition instead carries its own vectors and the number of queries that it omits on
each side, which keeps `_query_index` and `row_counts` those of the whole result.

## The commit marker

Committing as soon as the marker arrives would silently drop any rows sent after it. Waiting for the
end of the stream would hang a client that reads the acknowledgment first. The server waits one
second for either.

## Wrong guess

`FlightInfo.flight_descriptor` looked optional. pyarrow rejects a reply without it.

## Tagged fields

Postcard is positional, so one added field broke every peer.

| Option | Verdict |
| --- | --- |
| Protocol Buffers | A handwritten twin of every type, because the build has no protoc |
| A serde format of our own with numbered fields | Compact, but 400 lines, and reordering fields would still break it |
| MessagePack with named fields (chosen) | One place changes, and the derives stay |

Encoding and decoding once, by `cargo test --workspace --test fixtures -- --ignored --nocapture`. That is the test profile
(opt-level 1), so the times are upper bounds; each is the minimum of 200:

| Message | Postcard | MessagePack |
| --- | --- | --- |
| A search | 3.9 µs, 564 bytes | 8.9 µs, 866 bytes |
| 500 queries | 1.1 ms, 257 kB | 2.3 ms, 322 kB |
| 16 blob handles | 6 µs, 659 bytes | 36 µs, 1,865 bytes |

A message costs 150 µs in the kernel, and 16 blobs about 2 ms. Hits, rows and the vectors for search nodes travel as bytes.

Skipping an unknown field is not always safe: a coordinator that skipped `min_score` would return a wrong answer. So requests
that define a result refuse unknown fields, and send a new field only when it is used.

Release 0.1.0 closes a connection whose hello it cannot decode, without a word. It ignores a frame's payload, so the new hello
travels there, behind three bytes that make the old node answer. Both directions were checked with the 0.1.0 binary.
Those bytes, and the reply that 0.1.0 could read, were deleted after 0.2.0, because only one release back is supported. The hello stays
in the payload, which is the only part that 0.2.0 reads.
