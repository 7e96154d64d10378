# A killed test node could still answer

**Found by** the model that repeated every Rust test on a loaded machine.

**Symptom.** `recovering_node_is_asked_only_if_no_other_replica_can_serve` failed once: no part reached the recovering
node after the other node was killed.

**Cause.** By reading: dropping a `TestServer` only requests the abort of its task, which then requests that of its
connections. A call that is sent at once can be answered first.

**Fix.** `TestServer::stop` waits until every connection has ended, and the tests of search routing kill nodes with it.

**Test.** The same tests, with their assertions unchanged.

**Cost.** None. The product is unchanged.
