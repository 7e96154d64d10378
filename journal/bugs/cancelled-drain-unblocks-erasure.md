# An erasure finished beside an offline node whose drain was cancelled

**Found by** an independent model that tested the operator's tools.

**How it showed.** With a directory store, a node was stopped and drained, and the drain was cancelled. A later erasure was `finished` while
that node's search files had the row's vector.

**Cause.** The drain deletes the record of the node's disk cache. The cancellation restored only the worker's marker, and a directory store has no markers.

**Fix.** There, the cancellation restores the cache's record and a pending deletion. It does so before it changes the map, so a repeat completes a failed call.
The uploads that the drain closed stay closed: the drain declared that their process had terminated, and the node now blocks erasures until it starts.
A node without the fetch role has no drain to cancel, and that call is refused.

**Test.** `test_offline_node_blocks_an_erasure_after_its_drain_is_cancelled`.

**Cost.** The catalog does not keep an offline node's roles. So a worker without the search role gets the record too, and from then on blocks erasures while it is offline.

**Wrong guess.** We took the worker's marker to cover the whole disk with every kind of store.
