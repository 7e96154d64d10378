# Behind etcd's gRPC proxy, renewals failed and watches got no events

**Found by** an independent model that tested the catalog.

**How it showed.** With `etcd grpc-proxy` in `--catalog` and no fault, memberships expired every 10 to 20 s, and writes took 10 s.

**Cause.** The client sent one message on each keep-alive and watch stream, and closed its side. etcd itself keeps answering then, but its
proxy ends the stream.

**Fix.** The request side stays open until the renewal is answered, or the watch is dropped. The embedded catalog answers the first message
without waiting for the stream's end.

**Test.** `renewals_and_watch_events_pass_a_proxy`, which got no event without the fix.

**Cost.** A renewal takes a second round trip, which closes its stream. Through the proxy, consecutive renewals take 0.5 s each.

**Wrong guess.** We had tested only reads and writes through the proxy, and assumed that it treats streams as etcd does.
