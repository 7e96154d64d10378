# Streams kept their memory after their deadline or their token's end

**Found by** an independent model that tested the interfaces. 30 s after the deadlines of 39 stalled streams and the revocation of
their token, another token's search got `OVERLOADED`.

**Cause.** The response body owned the batches and the reservation, and hyper polls a body only while the client reads.

**Fix.** A task owns them, and drops them when the deadline passes, the lease or the token ends, or the read is evicted. hyper
keeps a frame until it is sent, and a slice would keep its whole buffer. So the task copies frames, of which at most 1 MiB are
unsent. Those stay reserved.

**Test.** `test_ended_streams_free_their_memory_without_being_read`.

**Cost.** One more copy of each byte of a Flight or HTTP reply.
