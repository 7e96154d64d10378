# `5.000` for five thousand was stored as 5 from a comma-separated file

**Found.** The model that built the import reasoned about it, and about a caption that is wholly in unescaped quotes.

**Cause.** A comma as the delimiter was taken as proof that points are decimal points.

**Fix.** A fraction ends with 0 only in a format with fixed decimals, which would also write 750 as `750.000`. So a float
or decimal column with both `5.000` and `750`, and no value such as `2.5`, needs `--decimal-point`. I first argued that no
such file can be recognized, from one cell instead of its column.

**Test.** `test_three_decimals_beside_an_integer_are_refused_in_a_comma_separated_file`.

**Cost.** A typed file that mixes `5` and `2.500` needs the option.

**Assumption.** Without such an integer, the bytes are those that pandas writes for 5.0 with `%.3f`, or for 1.234 by default.
`"pier"` is how pyarrow writes every string. No reader can tell the two meanings apart, and a refusal would refuse those
ordinary files: `test_quotes_and_three_decimals_are_read_as_pandas_writes_them`.
The manual states that CSV has RFC 4180 quoting and decimal points.
