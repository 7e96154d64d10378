# A recovery test assumed that few searches are hedged

**Found by** the model that read the tests of search routing for assumptions about time. It was not seen to fail.

**Cause.** `recovering_node_is_asked_only_if_no_other_replica_can_serve` allows 9 of 40 parts to reach the recovering node.
Each late reply or ping of the healthy node sends one there, and the budget for hedges allows more than 9.

**Fix.** The coordinator counts only pings, and calls the healthy node within the process. It also prefers the recovering node's
group, so that all 40 parts would go there without the assignment's hint.

**Test.** The same test, with its assertions unchanged.

**Cost.** None. The product is unchanged.
