# An etcd member stayed disconnected after a partition had healed

**Found by:** An independent model that ran the photo archive's procedures.

**Symptom:** Losing the leader a few seconds after a partition of 32 s stopped all requests for about 20 s.

**Cause:** etcd's peer connections outlived the partition, and carried nothing until TCP's next retransmission.

**Fix:** While its member fails linearizable reads, the supervisor duplicates that process's peer sockets with `pidfd_getfd`, and
sets keepalives and a `TCP_USER_TIMEOUT` of 3 s. The kernel ends the dead connections, and etcd opens new ones. The same case then
stopped requests for 0.7 s.

**Test:** `an_etcd_member_replaces_peer_connections_that_lose_all_packets`.

**Cost and alternatives:** It needs Linux 5.6 and the permission to trace a child; otherwise `status` only reports the member.
Restarting the member instead would leave two voters during its rejoin, so losing the leader then would stop the cluster until
that host returns.
