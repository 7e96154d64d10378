# A write of `to_dataset()` raised `AttributeError`

**Found by** an independent model's test of the connectors.

**Symptom.** `create_table(name, snapshot.to_dataset())` raised `'SnapshotScanner' object has no attribute 'dataset_schema'`.

**Cause.** Every pyarrow dataset went to the check of its files, and this one has none.

**Fix.** It is read through its own scanner.

**Test.** `test_dataset_is_the_source_of_a_write`.

**Cost.** None.
