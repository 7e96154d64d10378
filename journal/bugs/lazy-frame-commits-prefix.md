# A `LazyFrame` whose query failed committed the rows before the failure

**Found by** an independent model's test of the clients.

**Symptom.** A merge of 1,000,000 rows returned a `Commit` of 500,004 to 750,006 rows, although `collect()` of the same query raises.
The triggers were a panic of Polars (the timestamp `infinity` in `replace_time_zone`, or a damaged Parquet page header), and a
`StopIteration` from a function of `map_elements` or `map_batches`.

**Cause.** The adapter took the end of `collect_batches()` for the end of the rows. In Polars 2.2 that iterator ends normally after a
panic, and passes a `StopIteration` through.

**Fix.** `_polars.py` runs `sink_batches` on a thread, which hands over one frame at a time. The rows end only once that call has
returned. Its exception is raised by the write, a `StopIteration` as the cause of a `RuntimeError`.

| Option | Result |
| --- | --- |
| The C stream of `collect_batches()` | Reports `StopIteration`, but after a panic it ended normally at 724,143 of 1,000,000 rows |
| A sentinel row behind the query | Not tried: it depends on how Polars ends a failed branch of a union, and loses the panic's message |
| `collect()` | Needs all rows in memory |

The first version aborted 2 of 8 processes that exited after Ctrl-C, because a thread of Polars entered Python during its finalization. An `atexit` handler now
stops the running queries, and waits up to 5 s for each. A stopped query returns normally too, so it is reported as an error: a write on a daemon thread would otherwise commit its prefix.

**The other adapters.** Rows and columns from an iterator were copied with `map`, which takes a `StopIteration` from a lazy mapping's
own code for the end. They now use comprehensions. The adapters of datasets and iterables are generators, in which Python turns
that exception into a `RuntimeError`. A `Result` ends only after its announced row count. A C stream, or an iterator that the caller
passes, has no other signal than its own end. That includes a caller's own `collect_batches()`, which the guide advises against: it does
not expose its query, and a refusal would break programs that work.

**Test.** python/tests/package/test_failed_sources.py. `collect_batches()` has an expected failure in known_issues/test_collected_batches.py.

**Cost.** One thread for each write of a `LazyFrame`, in place of the one that `collect_batches` starts.
