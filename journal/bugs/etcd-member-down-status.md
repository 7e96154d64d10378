# `status` was healthy while an etcd member was down

**Found by:** An independent model that ran the photo archive's procedures.

**Symptom:** The documented rolling restart then stopped a second member, and with it the cluster.

**Cause:** No cause covered etcd's members, and calls conceal a dead one by using another.

**Fix:** Each evaluation sends a linearizable read to each endpoint, which a learner or a disconnected member fails too. It
reports `catalog_member_down`, and `status --wait-replicated` waits for that to end.

**Test:** `status_is_degraded_and_a_rolling_restart_waits_while_an_etcd_member_is_down`.

**Cost and alternatives:** A silent member delays `status` by 2 s. A coordinator checks the endpoints with which it started; the
URLs in etcd's member list may not be reachable from a node.
