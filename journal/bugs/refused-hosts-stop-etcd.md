# Refused hosts stopped etcd before a rollback was accepted

**Found by:** An independent model that tested the catalog's fixes.

**Symptom:** After a snapshot was restored under `pinrank host`, a start with `--accept-rollback` on one host often never completed.

**Cause:** The other hosts' nodes read the recorded rollback and exited, and their hosts stopped etcd with them. The quorum was gone
before the accepting node's next attempt. `--replace-secret` had the same race.

**Fix:** A starting node whose exit would stop an etcd member repeats a refusal that names either option, and starts once another node
has applied it. It exits when the catalog has refused it for 15 s in a row.

**Test:** `a_refused_host_keeps_etcd_running_for_the_node_that_accepts_the_rollback`.

**Cost and alternatives:** Such a host logs the refusal at once, but exits 15 s later. An unbounded wait would need no timing, but
scripts rely on the documented exit status of a refused host.

**The last host:** If two of three refused hosts exit first, the third loses the quorum and keeps waiting for the catalog; that happened
in 1 of 2 runs. It is intended. That host cannot know whether the operator is restarting the others with the option, and an exit
would remove a vote that they need. It serves nothing, and starts once the rollback is accepted:
`a_refused_host_that_has_lost_the_quorum_starts_once_the_rollback_is_accepted`. The manual's "start one node, and then restart the others"
did not say that the first host waits until all etcd hosts run.
