# With only drained search nodes, searches failed and `status` was healthy

**Found by** an independent model's tests of 0.3.0.

**Symptom.** Every search failed after the last node with the shards was drained and restarted, or was declared destroyed beside a drained one. Separately, the first of two declared nodes took shards when it started again.

**Cause.** The controller removed a drained member that was down although no other node could follow it, which ended the last group. Each drain forgot the drained nodes that were no longer listed.

**Fix.** Groups stay while no undrained node is live, and the drained nodes then serve as substitutes. Making them members was rejected: in a restart of the whole cluster, one that came first would take over a member's shards for good.
`status` is `failing` if shards still have no holder, as with an assignment that 0.3.0 has emptied. An ID stays drained until `drain --cancel`.

**Tests.** The three in `test_drained_search_nodes.py`.

**Cost.** The record of drains grows by one ID for each retired search node.
