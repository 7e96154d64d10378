# Predicates and casts

A predicate decides which photos may be licensed, so rounding must not change its result, and its text
comes from any reader, so it must not crash a node. The alternatives below were reasoned about, not
built or timed. `cargo test -p pinrank-core` checks the chosen design, including 1,000 random
predicates against a row-by-row evaluator.

## Parsing

`sqlparser`'s expression parser limits nesting, but builds `a OR b OR c ...` in a loop, as a tree as
deep as the chain is long. Dropping or visiting that tree recurses. It also accepts all of SQL, most of
which we would have to refuse afterwards. We use its tokenizer and token cursor, with a recursive-descent
grammar in which chains are flat lists. A chain of 10,000 conditions and 64 levels of parentheses both
evaluate on a test thread's default stack. Columns called `user`, `date` or `time` need no quotes.

## Comparing numbers

Casting both sides to a common type is wrong at the edges. As `float64`, 9007199254740993 equals
9007199254740992; no 64-bit type holds both `int64` and `uint64`; and `DATE '9999-12-31'` overflows a
nanosecond timestamp.

Instead, each value has an integer key in the same order, and a literal is located once among the keys,
as a floor and an exactness flag. Every comparison is then a range test on the column's own integers,
and an `IN` list is one hash lookup for each row. The float key makes the two zeros equal, which Arrow's
comparison kernels do not.

There is one deliberate exception. Compared exactly, `rating = 0.1` would match no row, not even after
an update to 0.1. So a literal with a point or an exponent is rounded to a float column's type.

## Lossless casts

Arrow's casts truncate 1.5 to 1 and nanoseconds to milliseconds without an error. A table of safe type
pairs would refuse pandas' `int64` and `float64` columns even when the values fit. We cast, cast back and
compare, which also finds the row to name. Columns that already have the stored type skip this.
