# A Ray dataset lost `num_blocks`, and its iterators `close`

**Found by:** An independent model that tested the fixes of the clients.

**Symptom:** `materialize().num_blocks()` raised `NotImplementedError`, and `close()` raised `AttributeError`.

**Cause:** The wrappers of `Dataset`'s methods preceded `MaterializedDataset` in the method resolution order. A chain
replaced Ray's generators.

**Fix:** The bases are swapped, and the chain has its generator's `close`. A closed iterator raises instead of appearing
complete.

**Tests:** `test_materialized_dataset_keeps_its_own_methods`, `test_iterator_can_be_closed`.

**Cost:** None.
