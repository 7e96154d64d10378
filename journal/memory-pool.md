# One memory pool for requests

## Problem

A coordinator had a fixed budget for each thing that had once exhausted its memory: reads 1.5 GiB, upload rows 0.75, two kinds of conversion 1 each, received and
decompressed Flight messages 2 each, dictionaries 2, native frames 0.5 and JSON 0.5. None knew of the others or of the machine, so a node with 4 GiB could
accept over twice its memory, and one with 64 GiB refused its 33rd stream. Two known issues came from the budget for reads: stalled streams kept their token's
memory from its other clients, and a row with over 96 MiB of blobs might never fit beside running streams.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Scale each budget with the machine | The sum fits, but each part is small: a seventh of 2 GiB holds no large row, while the other six are idle |
| One semaphore | An upload holds its received message while it waits for the decompressed one, and that for its rows. Uploads that fill the first stage deadlock |
| One semaphore, and refuse instead of waiting | Concurrent loads that now take turns would fail |
| **One pool with named consumers, guarantees and bounded overcommit** | Below |

A consumer gets a request that fits in what the others leave. It also gets one that is at least 64 times what it already holds, even from a full pool. So each
stage of a write is at least a semaphore for one request, and the earlier arguments against deadlock still hold. The price is that the pool can be exceeded by about one
request for each consumer. A single Flight message may have 2 GiB, so the pool does not protect a small node from such a message.

Small reads, bulk reads and upload rows each have an eighth guaranteed, so no kind of traffic shuts out another. Consumers whose work is limited by the processor
keep their former size as a ceiling, because more memory would only lengthen their queues. Reads and uncommitted IDs grow with the pool. A pool of 2 GiB gives
streams the limits that they had.

The IDs that other nodes forward keep their own limit, which already follows the node's memory.

## Stalled streams

A read that lacks memory now also evicts the stalled reads of its own token. [That was rejected before](bugs/stalled-streams.md), because a client that opens streams
and reads them in turn loses the first ones. But one application serves all editors, and that client only had its later streams refused instead. An evicted stream can be resumed.

Suspending a stalled Flight stream, and reopening it when its client reads again, would fail nobody. It needs a heartbeat for the lease and up to 4 MiB for the message in
progress, so it only postpones the eviction, and was not built.

Two cases remain. A stream counts as stalled only after 5 s, so until then a new stream can be refused. And an evicted stream keeps up to 1 MiB of unsent frames, so
about a thousand abandoned streams fill a token's share of a 2 GiB pool. Neither affects small searches, which have their own consumer.

## Large rows

The excess of an open stream is a consumer of its own, so the overcommit rule lets one large row pass at a time, whatever else is running. That made the idle state of
[waiting streams](bugs/streams-wait-for-large-rows.md), and the lending of their memory, unnecessary.
