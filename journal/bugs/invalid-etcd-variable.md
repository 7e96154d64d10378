# Invalid `ETCD_*` values passed the check

**Found by:** An independent model that tested the catalog and its deployment.

**Symptom:** With `ETCD_AUTO_COMPACTION_RETENTION=1day` or an unknown cipher suite, a host gave up its vote, set its data aside
and restarted etcd without end.

**Cause:** The dry run reached only etcd's check of its flags. etcd parses these values later.

**Fix:** If any variable is set, the host first starts an etcd of one member in a temporary directory, on unused loopback ports.
It exits with 2 if that fails and starts without the variables.

**Test:** `an_invalid_configuration_is_refused_before_anything_changes`.

**Cost and alternatives:** A start with such a variable takes one more start of etcd. A list of allowed variables would refuse
valid configurations, and would still have to check their values.
