# A Flight stream lost its lease before the client had the last rows

**Found by** two independent models, which tested histories and the interfaces. A stream that broke in its last few MB could not
be resumed: `SNAPSHOT_EXPIRED`.

**Cause.** The lease was released once hyper had taken the last batch.

**Fix.** gRPC does not tell a server what a client has received. So the lease is renewed until the last frame is written, and
then expires by its TTL.

**Test.** `test_stream_resumes_after_the_server_has_sent_its_last_row`.

**Cost.** Garbage collection and erasures wait up to 60 s after a large Flight read.
