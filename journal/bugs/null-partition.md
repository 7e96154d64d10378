# DuckDB's partition for null was stored as the text `NULL`

**Found.** An independent model that tested the operator tools suspected it. DuckDB 1.1.3 writes `year=NULL` for null,
which also made a new table's `year` a text column.

**Cause.** Only `__HIVE_DEFAULT_PARTITION__` was null.

**Fix.** `NULL` is null unless the column is text. There it is refused, because DuckDB 2.0.1 writes it for the text.

**Tests.** `test_null_partition_of_duckdb_is_null_in_a_numeric_column`, `test_null_partition_of_duckdb_is_refused_in_a_text_column`.

**Cost.** A directory for the text `NULL` must be renamed.
