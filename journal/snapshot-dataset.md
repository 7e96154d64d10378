# A snapshot as a pyarrow dataset

## Problem

In a trial as a new user, DuckDB and Polars could read one result once, but could not query a table. Both push columns and filters into a pyarrow dataset,
whose filter is an opaque `Expression`.

## Reading the expression

| Option | Verdict |
| --- | --- |
| Parse `str(expression)` | Rejected by reasoning. Names are not quoted, and long sets are abbreviated |
| `to_substrait` | Rejected by reasoning. It needs a Protocol Buffers dependency, and a Substrait type for every column of the table |
| Push only the columns | Every query downloads the filter's columns whole, and the images of rows that it then discards |
| **Its pickled form** | Chosen. It is an IPC file with the tree as ordered metadata, and typed literals. pyarrow returns metadata as a `dict`, which loses the repeated keys, so ten lines of Rust read them. The form is not documented: an unknown node raises an error |

## A superset, and the whole filter again

SQL and pyarrow disagree in small ways. NaN is above every number in one and unordered in the other. A literal is rounded to a `float32` column in one, and the column is widened in the other.
`is_in` is never null. A translation that had to be exact would have had to refuse most of these. This one must only accept at least pyarrow's rows, and pyarrow then filters them.
So an unknown function under `AND` is left out, and a literal that the column cannot hold exactly is not pushed. Only `NOT` needs exact operands, which each condition tracks.
The price: a column that only the filter reads is transferred, even a blob in `image IS NOT NULL`.

A seeded test compares 1,000 random expressions over ten types with pyarrow's own dataset.

**Wrong guess:** DuckDB 2.0 does not send `is_in` for `IN`, but `if_else(is_valid(x), is_in(x, ...), null)`. The `OR` of the branches is a superset of any `if_else`.

## The base class

Both libraries call Python methods, but DuckDB wants a subclass of `Dataset`. pyarrow's own C++ consumers, such as a union or a join, call no override.

| Base | What such a consumer gets |
| --- | --- |
| `Dataset`, not initialized | A null pointer |
| An empty `InMemoryDataset` | No rows and no error |
| **A `FileSystemDataset` with one invalid file** | An error. Chosen |

`Scanner.from_batches` would have supplied every method of a scanner, but it can be read only once, and calls Python from Arrow's threads.
