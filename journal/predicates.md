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

An exact comparison with a literal that the type lacks is correct, but was the wrong default for equality.
`digest <> 'a3f1...'` compared 16 bytes with 32 characters and matched every row, and
`day <> '2024-05-01T12:00'` excluded none. Such a test has one result for all rows, so it is now refused.
Bounds stay exact: `taken_at < DATE '9999-12-31'` is useful on a nanosecond column. Text against a binary
column is refused even when its length fits, because it could mean UTF-8, hexadecimal or base64.

## Lossless casts

Arrow's casts truncate 1.5 to 1 and nanoseconds to milliseconds without an error. A table of safe type
pairs would refuse pandas' `int64` and `float64` columns even when the values fit. We cast, cast back and
compare, which also finds the row to name. Columns that already have the stored type skip this.

Casting back is not enough in three cases. Arrow scales a float to a decimal in floating point, and the
opposite cast can hide the invented digits, so a float now means its shortest text. A float from 2^53 on
converts to an integer and back, but pandas may already have rounded it, so it is refused. A decimal can
exceed its own type's precision, so decimals are validated even when no cast is needed.

## Values in JSON

HTTP and the command line each configured Arrow's JSON writer, and updates had their own reader. They
disagreed on binary values and durations. Arrow also writes NaN as null and a distant date as the text of an
error, and refuses a map with integer keys. One module now holds both directions, and
`python/tests/writes/test_round_trips.py` sends seeded values of 80 column types through every path.

| Problem | Options | Choice |
| --- | --- | --- |
| JavaScript rounds large integers and decimals | Strings for every `int64` and decimal; strings only where a double would round | The second. The type then depends on the value, but programs that read ordinary numbers keep working |
| Python sent bytes, NaN and dates as strings, which a string column stored | Fetch the schema before each update; send Arrow; tag the values | Tags. The schema costs a round trip and can change before the commit, and Arrow needs a second update action |
| `serde_json` rounds a long number before its column is known | Its `arbitrary_precision` feature; a string; a tag | A tag. The feature changes every user of the crate, and a string of digits can be valid base64 |
| The `float32` 7.038531e-26 changes when its shortest digits are read as a double | Always write the double's digits; check each value | Check, and widen only then. Always widening turns 0.1 into 0.10000000149011612 |

A wrong guess: that keeping a number's digits on the server was enough. The Python binding parses an action's
body once more, and turned 10^37 + 1 into 1e37. The package therefore tags integers beyond 64 bits itself.
