# A node with a wrong `--replicas` blocked every erasure

**Found by:** An independent model that tested storage.

**Symptom:** It exited, but erasures waited until it was drained.

**Cause:** It joined before its settings were checked, and the controller gave it groups.

**Fix:** The store, the disk and the reference prefixes are opened before the node joins.

**Test:** `test_refused_node_never_becomes_a_worker`.
