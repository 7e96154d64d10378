# A refused node of the new release stopped the nodes of the previous one

**Found by:** A model that read the catalog's fixes. Another reproduced it with both releases on etcd.

**Symptom:** A node with a wrong `--replicas` or `--store` exited. All running nodes of the previous release exited too, and could not start again.

**Cause:** The admission [rewrote `cluster/state`](earlier-release-joins.md) before the storage settings, the ports and the store's files were checked.

**Fix:** A node rewrites it after those checks, just before it becomes a member. Until then its guard omits the state, so that nodes
that start together do not refuse each other's rewrite. It compares the state before it continues. A store with another history does not
record a rollback while a coordinator of the previous release is a member, because that coordinator cannot be asked for its evidence.

**Test:** `test_only_an_accepted_node_excludes_earlier_releases`,
`a_node_that_is_refused_after_its_admission_keeps_the_state_of_an_earlier_release`,
`the_store_of_a_copy_does_not_stop_the_coordinators_of_an_earlier_release`,
`a_node_that_starts_during_an_upgrade_is_refused_only_if_the_state_has_changed`.

**What a refused start still writes:** Its own checkpoint and `cluster/log-offset`, which the previous release tolerates. A catalog of a
build without checksums gets them first, because the guard compares those values, but only once [that build's nodes have stopped](first-release-keeps-running.md).
`cluster up` migrates `catalog.db` before it starts
a node; no earlier node can be running on that file.
