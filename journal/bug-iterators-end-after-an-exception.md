# Ray and PyTorch iterators ended normally after losing rows

**Found by:** The model that wrote the adapters, which documented it.

**Symptom:** A caller that caught an exception and continued the iterator got a normal end, without the lost partitions.

**Cause:** Ray's iterators are generators, which end at their first exception. `DataLoader` discards the tasks of a dead
worker, and the item of a failed `collate_fn`.

**Fix:** Ray's iterators keep raising, through the subclasses of [bug-ray-train-shards.md](bug-ray-train-shards.md); the
guess that a dataset cannot reach them was wrong. PyTorch's `_next_data` raises `StopIteration` once no live worker has
a task, and runs no code of the dataset in the parent. So importing `pinrank.torch` wraps `DataLoader.__iter__`. The wrapper
guards only loaders of a `PartitionDataset` or a chain of them, and `PartitionLoader`; any other gets PyTorch's own iterator.
A first fix had only `PartitionLoader`, to leave PyTorch's class alone, but the programs of the first manual still lost rows.

**Tests:** `test_iterator_keeps_raising_after_an_exception`, `test_a_loader_keeps_raising_after_its_own_error`,
`test_only_loaders_of_partitions_are_guarded`.

**Cost:** An import changes a method of PyTorch. A guarded iterator cannot continue after the loader's `timeout` either.
A plain loader of a user's own dataset, which wraps ours, cannot be recognized.

| Option | Rejected by reading, because |
| --- | --- |
| Workers watch each other, and raise for a dead one | No worker is left if the only one dies, and none sees a failed `collate_fn` or Ctrl-C |
| Items check their sequence when the parent unpickles them | The loss of the last items shows in no item |
| Refuse a plain `DataLoader` | It stops every program that follows the first manual |
