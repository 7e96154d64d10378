# A node that was refused for its scan kernel stopped the nodes of the previous release

**Found by** an independent model that tested upgrades.

**How it showed.** A new node with a `PINRANK_KERNEL` that its CPU lacked exited, and so did all running nodes of the previous release.

**Cause.** The search role checked the variable after the node had [excluded earlier releases](earlier-release-joins.md).

**Fix.** The validation of the node's settings checks it, so `pinrank host` also refuses it before it starts etcd.

**Test.** The `PINRANK_KERNEL` case of `an_invalid_configuration_is_refused_before_anything_changes`.

**Cost.** None.

**Wrong guess.** We had listed the node's options, and overlooked its environment.
