# The Python binding

## Problem

A batch job reads 32.8 GB through Python, often in forked workers, and editors send many small
searches. The binding must copy no blob, add little to a small call, survive `fork`, and never commit
part of a source. `cargo build` must not need Python.

## Boundary

Requests and action results cross as the public JSON bodies, query vectors as one `float32` buffer, and
batches as Arrow PyCapsules. A new action therefore needs no Rust in the binding.

| Option | Verdict |
| --- | --- |
| arrow's `pyarrow` feature, or pyo3-arrow | Not built. The first ties our PyO3 version to arrow's; the capsule code that either replaces is 80 lines |
| One `ArrowArrayStream` for a whole result or source | Not built. The C stream carries an error only as a string, which loses `LeaseLostError`, `KeyboardInterrupt` and the source's own exception |
| One `ArrowArray` for each batch | Chosen. It exports the schema with every batch: 3 µs to export and 7 µs with the import, for 5 columns |

`pyarrow.RecordBatch._import_from_c_capsule` took 6.7 µs against 7.0 µs for the public
`pyarrow.record_batch`, so the private function is not used.

A write reads its source on the calling thread and hands batches to a task through a channel of one
batch. A closed channel is an error and only an explicit end message leads to the commit marker, because
an exception also closes the channel.

## Measurements

`benchmarks/python_client.py`, release builds, with the client and 4 nodes on the same 8 cores of an AMD EPYC
virtual machine whose other 24 cores were compiling. The store was on tmpfs.

| Quantity | Six runs |
| --- | --- |
| One stream of 64 KiB rows | 5.6, 7.1, 5.5, 4.0, 5.3, 5.2 GB/s |
| Client CPU | 0.39 to 0.45 s/GB |
| The Python thread's CPU for a 4 MB batch | 92 to 97 µs, which alone would allow about 42 GB/s |

A top-50 search adds 4 µs for encoding and 19 µs for `to_arrow` when those run in a loop. The guess that
this is the whole cost was wrong: timed right after each wait for the server, the same code took 56 to
75 µs and 153 to 220 µs. The search itself took 3 to 4 ms in those runs, and even pure Python code was
over ten times slower after the wait, so cold CPU caches on a busy host are the likely cause. It has not
been repeated on an idle machine.

`benchmarks/verify_exactness.py` loaded 4M SIFT descriptors in 5.7 s. For 200 queries at K = 1,000 under
`l2`, all 200,000 IDs and score bits equalled float64 brute force; 5,846 of those rows tie with the preceding one.

## Ctrl-C

Waiting for a batch was cancellation safe, and the test interrupted only a paused cluster, so the guess was that
an interrupt loses nothing. But a signal that arrives during a short wait is handled after the native call has
returned its batch: 39 of 39 interrupted scans of a healthy cluster ended normally with one batch missing.

| Option | Result |
| --- | --- |
| Put the batch back in an `except` clause | Rejected by reasoning. Python can raise before the batch is assigned, and inside the clause |
| Count rows, and raise at the end | Rejected by reasoning. The count is updated before or after the same window, and later batches arrive behind a gap |
| A native `__next__` that converts the batch, runs signal handlers, and only then advances | Chosen. 20 of 20 interrupted scans were complete |

The Python methods above it use `for batch in stream: return batch`. Since 3.10, CPython runs handlers only at
calls and backward jumps, so nothing can raise in between. A test raises at each call in turn, and fails with
`next(stream)` in place of the loop. CI runs it on CPython 3.11 ([other versions](bugs/interrupt-leaves-lock-held.md)). Native classes would not depend on that
rule, but the asyncio coroutine would still need it.

An Arrow reader cannot continue, because `read_all` discards its batches on an exception. It reads a generator
that is followed by a guard, which always raises and which the generator's last statement removes. The first version
had the guard check a flag, and the test interrupted the guard itself: a second `read_all` then returned no rows.

## Omitted columns

`merge` compared the keys of a `list` of `dict`s, so a tuple or a generator erased values, as did any upsert of
rows and any pyarrow dataset whose files differ. The check moved to the three functions that combine parts: rows, items
and files. Keeping each row's omitted values instead would need several schemas in one commit, so such data is
refused, as the `merge` action does. A new table has nothing to erase, and still fills in nulls.

## Fork

Each hazard was only reasoned about, and removed before it was observed.

| Hazard in the child | Remedy |
| --- | --- |
| The runtime's threads do not exist | An at-fork handler forgets the runtime, and clients reconnect at their next call |
| Dropping an inherited socket would remove it from the epoll instance that the parent still uses | `ProcessLocal` leaks inherited values |
| `rand`'s thread generator is copied, so siblings would send equal request IDs and get each other's acknowledgments: silently lost writes | The handler reseeds it |
| Tokio's `parking_lot` feature keeps idle workers in a global table that points into their thread-local storage, which the child reuses | The workspace does not enable that feature |

Of 200 children forked while another thread was streaming blobs, none failed or hung in a search.

Locks that another thread holds at the fork are the subject of [bugs/forked-child-hangs.md](bugs/forked-child-hangs.md).
