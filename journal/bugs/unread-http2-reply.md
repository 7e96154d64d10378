# An HTTP/2 connection that did not read was never closed

**Found by** an independent model that tested the interfaces. After 100 s, its 14 unread downloads still caused refusals.

**Cause.** `TCP_USER_TIMEOUT` ends a stalled HTTP/1.1 connection. HTTP/2's flow control stalls a stream while TCP stays idle.

**Fix.** A connection is closed when one of its replies has not advanced by a frame of 64 KiB for 65 s. A deadline for the whole
reply would cut slow downloads.

**Test.** `an_http2_connection_is_closed_only_if_it_stops_reading_a_reply`.
