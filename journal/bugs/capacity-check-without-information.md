# The capacity check accepted writes for lack of information

**Found by** an independent model that tested the core (the first case), and the model that fixed it (the others).

**Symptom.** The first upsert on a restarted coordinator committed 175 MB of scan codes for a node with 60, and every search then got `OVERLOADED`.

**Cause and fix.** The check accepted a write unless it knew of a node that was too small.

| It did not know | Fix | Test |
| --- | --- | --- |
| The assignment, which a coordinator reads on its first use | Every write that adds files waits for it, as a creation did | `test_first_upsert_after_a_restart_is_checked` |
| The assignment, after that wait of 5 s | `UNAVAILABLE` | `write_without_an_assignment_is_accepted_only_if_there_is_no_search_node` |
| The capacity of a node whose ping was late, which it did not ask | Only an unreachable node is not asked | `late_node_is_asked_for_its_capacity` |
| The capacity of a silent node that had never answered this coordinator for this table, or of any node while all were stopped | The controller stores each node's budget, which bounds its capacity | `node_that_has_answered_no_check_has_at_most_its_stored_budget` |

Refusing every write while a node is unknown was rejected: with one search group, the loss of a node would stop upserts until its shards have moved.

**Cost.** The catalog has the new key `search/budgets`, which a check reads while an owner is unknown. A check can wait 500 ms for a late node.

**Limits.** A stored budget does not reflect other tables or a full disk. A cluster that has never had a search node accepts any write.

**Leads that did not repeat.** By reading, a write that has exclusive admission keeps it while it preloads further copies of rows. In two
simulations, of a merge and of an update under small updates, no other write waited for such a preload.
