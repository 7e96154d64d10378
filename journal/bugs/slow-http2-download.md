# A slow but steady HTTP/2 download was reset

**Found by** an independent model that tested the interfaces. A blob that was read at 300 kB/s failed after about 85 s.

**Cause.** The server pings after 65 s without a frame from the client, and hyper waits 20 s for the answer. The ping was behind up to
32 MiB of the reply in the socket buffers.

**Fix.** The answer may take 180 s. A stalled reply is still closed after 65 s, by its own check. The ping cannot be dropped, because it
closes a connection whose peer never acknowledges the shutdown.

Downloads at 20 kB/s or less still failed, because the node's socket queued 4 MB. That delayed the ping, and hid the client's progress from
the stall check. With `TCP_NOTSENT_LOWAT` at 128 KiB, HTTP/2 downloads at 5 to 100 kB/s all passed. HTTP/1.1 at 5 kB/s on loopback
is reset with and without it, probably because the client's window stays closed for 65 s.

**Wrong guess.** The ping was only one cause. After 65 s without a new request, the server also closed the socket as soon as it had
written the last frame, so the client's next window update failed. The idle timeout starts at the last frame of an HTTP/2 reply.

**Tests.** `socket_queues_little_of_a_reply_to_a_slow_client` and `steady_http2_download_continues_while_a_ping_waits_in_socket_buffers`.

**Cost.** An idle connection whose peer ignores `GOAWAY` and pings stays open for 245 s instead of 85 s.
