# Searches waited for a substitute although the disconnected owner had every row

**Found by:** An independent tester of the health verdict, with one search group and a slow link to the store. It was a regression of that verdict, and in no
release.

**Symptom:** One search node lost the store. From about 10 s on, every search timed out until its substitute had loaded (2 of 2 runs); before the verdict
existed, none failed. An outage that reached one node 8 s before the others stopped searches for 15 s.

**Cause:** Routes marked a disconnected node as having left, which ranks after a node that is loading. The chooser then waited for that load, and never asked
the owner. We had reused a flag whose meaning was close, "loads no new version", without following it through the ranking.

**Fix:** A disconnected node ranks as late: after every healthy owner, but before a substitute that has yet to load. Once it has answered that it lacks a
segment, it ranks last for that shard, so no part waits for a load that cannot succeed.

**Test:** `test_search_node_without_the_store_answers_while_its_substitute_loads`. Without the fix, its search had not returned after 30 s.

**Cost:** A search of a version that the node lacks can take one more round trip. Its shards still went to a substitute that lacked the memory for them, which was
[fixed later](full-substitute-of-a-disconnected-node.md).
