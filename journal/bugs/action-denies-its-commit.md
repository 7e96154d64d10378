# `drop_table`, `create_tag` and `set_retention` reported `UNAVAILABLE` after committing

**Found by:** An independent model that checked recorded histories.

**Symptom:** The client repeated such a `drop_table`, and dropped the next table of that name.

**Cause:** After a lost reply, the repeated transaction failed its comparison, and the error of the following read was
returned as definite. The same loops applied a tag or a rule again after another call had reversed it.

**Fix:** A drop reads the state in the failure branch of its transaction. The other two first run their transaction
once. After an unknown outcome they repeat only that same transaction, and report `COMMIT_UNKNOWN` unless they see its
effect.

**Test:** `an_action_that_was_applied_has_no_definite_error`,
`an_action_with_a_lost_reply_does_not_undo_a_later_action`.

**Cost:** A tag or a retention change waits 2 s for a silent etcd member instead of being hedged.

The finder's reproduction recognized the transaction of `set_retention` by its two mentions of the state key. The repeat
has three, so a corrected copy accepts more. That copy fails without the fix, and passes with it.
