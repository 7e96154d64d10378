# Ray Train shards were out of order and lacked rows

**Found by:** An independent model that tested the clients found the order. The dropped rows were a documented limit.

**Symptom:** With 4 workers, 500 queries and 30 partitions, a shard went from query 499 back to 482. Up to one row fewer
than there are workers was dropped.

**Cause:** Train calls `streaming_split(equal=True)`. Ray's `OutputSplitter` queues the remainder of a split block last,
and discards the rows that do not divide evenly. Its coordinator also hands out the blocks of one bundle from last to
first. The guess that `preserve_order` suffices had been tested with one worker.

**Fix:** `python/pinrank/_ray_dataset.py` gives the dataset, and everything that its methods return, a subclass whose
splitter keeps the order and gives the leftover rows to the first shards. Ray's own classes are unchanged.

**Tests:** `test_default_shards_have_every_row_in_order`, `test_trainer_gets_every_row_in_order`.

**Cost:** Shards can differ by one row, but [not by a batch](ray-shard-batch-counts.md). The subclasses use Ray's private names; the import fails if
a method that they override is missing.

| Option | Rejected by reading, because |
| --- | --- |
| A `DataConfig` of our own | The default stays wrong |
| `equal=False` | Shards differ by a whole partition, so nearly every training loop would block in a collective |
| Refuse a row count that does not divide evenly | It stops ordinary jobs |
| Materialize, and `split_at_indices` | The whole result must fit in the object store |
| Cut each block into one piece for each worker | Ray joins the outputs of a `map_batches` task again |
