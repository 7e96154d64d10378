# A comment in a predicate was executed

**Found.** An independent model that tested search deleted with `id < 5 /*! OR id >= 50 */`, which removed 55 rows
instead of 5.

**Cause.** `sqlparser`'s generic dialect expands such comments, as MySQL does.

**Fix.** The tokenizer has its own dialect, and tokens that SQL dialects read differently are refused: that comment, a
bare carriage return inside a `--` comment, `5L`, and a `DATE` with a time of day.

**Tests.** `invalid_predicates_are_refused`.
