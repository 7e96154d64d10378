# A write through a slow tunnel failed while its bytes flowed

**Found by** an independent model that tested the fixes of commits.

**Symptom.** A 5 MB upsert through a proxy of 60 kB/s got `COMMIT_UNKNOWN` after 80 s. The previous build committed it.

**Cause.** The HTTP/2 ping that detects a dead connection waited behind the rows for longer than `retry_timeout`.

**Fix.** On request, the node sends an empty `PutResult` for every 2 s in which the connection has received bytes. hyper sends no ping while it receives
frames. The node counts socket reads, because one frame of 1 MiB takes 17 s at that rate. A channel without pings was rejected: a write behind a proxy could hang.

**Tests.** `test_tunnels.py`: a slow write, a refusal after progress, and a connection that dies beyond a proxy, which only the pings detect.

**Actions** had the same fault, as the model that fixed writes suspected: a `delete` of 400,000 IDs got `COMMIT_UNKNOWN` after 80 s. The client
requests the same messages for an action of 16 KiB or more, and that `delete` commits after 128 s. Tests: `test_action_through_a_slow_tunnel_commits`
and `test_refusal_follows_the_progress_of_a_slow_action`.
