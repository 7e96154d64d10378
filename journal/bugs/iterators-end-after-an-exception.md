# Ray and PyTorch iterators ended normally after losing rows

**Found by:** The model that wrote the adapters, which documented it.

**Symptom:** A caller that caught an exception and continued the iterator got a normal end, without the lost partitions.

**Cause:** Ray's iterators are generators, which end at their first exception. `DataLoader` discards the tasks of a dead
worker, and the item of a failed `collate_fn`.

**Fix:** Ray's iterators keep raising, through the subclasses of [ray-train-shards.md](ray-train-shards.md); the
guess that a dataset cannot reach them was wrong. For PyTorch, the documented loader is `PartitionLoader`, a
`DataLoader` with the same guard.

**Tests:** `test_iterator_keeps_raising_after_an_exception`, `test_a_loader_keeps_raising_after_its_own_error`.

**Cost:** None.

**Open:** a plain `DataLoader` still ends normally, and the second test is an expected failure for it. In PyTorch 2.13, its
`_next_data` raises `StopIteration` once no live worker has a task, and runs no code of the dataset in the parent.

| Option | Rejected because |
| --- | --- |
| Workers watch each other, and raise for a dead one | No worker is left if the only one dies, and none sees a failed `collate_fn` or Ctrl-C |
| Items check their sequence when the parent unpickles them | The loss of the last items shows in no item |
| Replace `DataLoader.__iter__` on import | It changes a class that the rest of the program, and other libraries, rely on. This option was built, passed the test, and was removed; the others were only read |
| Refuse a plain `DataLoader` | It stops every program that follows the first manual |
