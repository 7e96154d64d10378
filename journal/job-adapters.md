# Ray Data, PyTorch and asyncio

A consumer machine receives about 0.3 GB/s, so a faster job needs several. Partitions existed, but every
user had to keep rank order, retries and the lease right by themselves.

## The unit of work is a whole partition

| Option | Result |
| --- | --- |
| Yield a stream's batches as they arrive | Rejected by reading both libraries. `DataLoader` takes one item from each worker in turn, so items of different partitions would interleave. Ray retries a task and skips as many blocks as were already delivered, and a resumed stream's batches may end at other rows |
| Number the batches and sort them in the consumer | Needs a wrapper around each engine's iterator, and unbounded memory behind a slow first partition |
| One item or block for each partition | Chosen. Order follows from the engines' own rules (rotation; `preserve_order`), and a retry is all or nothing. The cost is a partition's memory, and for Ray one copy by `combine_chunks`, which makes its size-based splitting repeatable |

The tests delay the first partition until the others have finished, and kill a Ray task in the middle
of its 8 blocks.

## Exceptions and Ray Train

A generator ends at its first exception, so a `DataLoader` ended normally after a caught `transform` error.

| Option | Result |
| --- | --- |
| Raise once for the partition, and continue with the next | Rejected by reading. With a `batch_size`, the loader also discards the items that it had collected before the exception |
| Retry the partition at the next call | Rejected by reading. The exception has used the worker's turn, so its later items arrive one rotation late |
| Keep raising | Chosen. It is the guard that a result's Arrow reader uses ([python-binding.md](python-binding.md)) |

The engines' own iterators need guards too ([bugs/iterators-end-after-an-exception.md](bugs/iterators-end-after-an-exception.md)).

The guess that every consumer inherits the dataset's `preserve_order` was wrong: Ray Train copies the dataset and
replaces its `execution_options`, and a delayed first partition arrived last.

| Option | Result |
| --- | --- |
| Set `preserve_order` in the process's `DataContext` | Rejected by reading. It changes unrelated datasets, and `DataConfig(execution_options=...)` still overrides it |
| Document a `DataConfig` | The order is silently wrong for whoever omits it |
| A subclass of the dataset's context that keeps the flag when the options are replaced | Chosen. Tested with default and explicit options. It depends on Train assigning that attribute, which the test would detect |

## Only the loader is public

0.2.0 exported a dataset and a guarded subclass of `DataLoader`. Nothing stopped a user from passing the dataset to a plain
`DataLoader`, as every PyTorch tutorial does, and that one ends normally after a dead worker or Ctrl-C. The test for it was an
expected failure.

| Option | Result |
| --- | --- |
| Keep the dataset, and document the hazard | What 0.2.0 did. The default way to use a dataset stayed wrong |
| A private dataset in a subclass of `DataLoader` | Rejected by reasoning. `loader.dataset` stays public, and a framework that rebuilds a `DataLoader` from its attributes drops the guard |
| A private dataset in a plain iterable that owns a `DataLoader` | Chosen. Programs change one line |

The loader also refuses `batch_size`, `drop_last` and `in_order`. With several workers, a batch holds every n-th partition, so the
items were not in rank order, and the other two drop or reorder them.

An independent model then lost items in two more ways: a second iterator took the `persistent_workers` of the first, and a `collate_fn` raised
`StopIteration`. Instead of refusing options one by one, each item carries its index, and the loader checks the sequence and its end.

## The lease

The dataset holds the `Snapshot`, whose native task renews the lease, and unpickling one attaches to the
lease, which covers `spawn` workers. Ray tasks get only the client and the partition: a copy left in an
idle worker would renew the lease after the job.

Ray 2.61 asks the cloud metadata address at start even with usage statistics off, unless
`~/ray_bootstrap_config.yaml` exists. The tests provide that file and select the loopback address. Under
`strace`, all 424 addresses that the job tests connected or sent to were 127.0.0.1.

## asyncio

| Option | Result |
| --- | --- |
| `asyncio.to_thread` for everything | A thread for each waiting read, no cancellation, and a cancelled `next` silently loses the batch that its thread then reads |
| A Rust future that wakes the loop by `call_soon_threadsafe` | The waker takes the GIL on a runtime thread, so Python code that holds the GIL could stall lease renewals |
| One socket pair that the loop watches | Chosen for reads. The task only peeks at the next batch, and the blocking `next` then takes it without waiting, so a cancellation loses nothing and the rules for consuming a result exist once |

Writes and administration stay in threads: a write reads its Python source anyway. The first two options
were rejected by reasoning, and none was timed.
