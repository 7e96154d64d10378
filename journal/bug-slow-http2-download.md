# A slow but steady HTTP/2 download was reset

**Found by** an independent model that tested the interfaces. A blob that was read at 300 kB/s failed after about 85 s.

**Cause.** The server pings after 65 s without a frame from the client, and hyper waits 20 s for the answer. The ping was behind up to
32 MiB of the reply in the socket buffers.

**Fix.** The answer may take 180 s. A stalled reply is still closed after 65 s, by its own check. The ping cannot be dropped, because it
closes a connection whose peer never acknowledges the shutdown. Buffers that take over 180 s to read can still cause the reset.

**Wrong guess.** The ping was only one cause. After 65 s without a new request, the server also closed the socket as soon as it had
written the last frame, so the client's next window update failed. The idle timeout starts at the last frame of an HTTP/2 reply.

**Test.** `steady_http2_download_continues_while_a_ping_waits_in_socket_buffers`.

**Cost.** An idle connection whose peer ignores `GOAWAY` and pings stays open for 245 s instead of 85 s.
