# A routing test assumed that every ping is answered within 25 ms

**Found by** the model that ran the Rust tests at a load of 150 on 32 cores.

**Symptom.** `loading_node_is_passed_over_at_once` counted 18 parts at its mock node instead of 20.

**Cause.** By reading: a node that is late with a ping is passed over, as it should be, and on a loaded machine the mock was late.

**Fix.** The mock is called within the process, so its pings wait for no other task.

**Test.** The same test, with its assertion unchanged.

**Cost.** None. The product is unchanged.
