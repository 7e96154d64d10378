# An invalid node option removed the host's etcd voter

**Found by:** An independent model that ran the photo archive's procedures.

**Symptom:** With a mistyped `--reference-prefix` or a missing secret, `host start` exited with 1 and left two voters and a
learner.

**Cause:** Only the argument parser checked the node's options. The supervisor began its rejoin at once, and was stopped when the
node exited.

**Fix:** `host start` first reads the node's secret and password, and checks its S3 settings, its reference prefixes and the
listen address. If the node fails later, as when the catalog refuses it, the host completes a rejoin that has begun before it
exits.

**Test:** `an_invalid_configuration_is_refused_before_anything_changes`, `a_host_whose_node_fails_completes_its_rejoin`.

**Cost and alternatives:** Such a host exits up to 60 s later. A port in use and the catalog's refusals keep status 1, because a
restart can succeed.
