# A staging copy started on the original's store, and deleted its newer files

**Found by:** An independent model that tested the operator's tools.

**Symptom:** A copy had accepted a rollback on its own store. With the original's `--store`, it then started without any option. In
the reverse mistake, one node with the copy's store stopped the whole original.

**Cause:** The acceptance made all evidence of the original's history void, in any store and for ever. And a node recorded a rollback
on the evidence of its store before it knew that to be the cluster's.

**Fix:** An acceptance records the store's evidence. Only that void evidence is tolerated, and only until a coordinator has replaced
it. Any other needs its own `--accept-rollback`. A store that disproves the catalog refuses just its node while a coordinator runs
whose evidence agrees with the catalog, because that coordinator checks the true store at each checkpoint.

**Test:** `a_copy_with_its_own_store_and_its_original_refuse_each_others_store`.

**Cost:** A late write to the store by a coordinator of the abandoned history can require a second acceptance. A node's directory
cannot be protected in this way: one of the original that is started on the copy's catalog looks like any node that was down during
the acceptance.
