# A JSON dataset rounded a large integer in a nested or computed column

**Found by** an independent model that tested the Python client.

**How it showed.** 2^53 + 1 in a later file was stored as 2^53 if its list or struct column began with a block of nulls, or if the scanner
extracted, cast or swapped the column.

**Cause.** pyarrow converts it to the first file's float type. Our check did not descend into a column of the null type or into a field that the
first block lacks, and saw only the scanner's output.

**Fix.** It descends into both. For a scanner, it also reads from the file each column that may have integers where the dataset has floats.
A number from 2^53 on in it is refused if the scanner renames or computes anything, or if that number appears in another column of the output.
A plain selection or filter that leaves it out is still accepted.

**Open.** A scanner exposes neither its expressions nor its options. Arithmetic that keeps every column's name and type looks like a filter,
and a file that needs the scanner's `fragment_scan_options`, or is a CSV file object, cannot be read a second time.

**Tests.** `test_nested_json_integer_after_nulls_is_not_rounded`, `test_json_integer_of_a_computed_column_is_not_rounded` (its last case is an
expected failure), `test_scanner_may_omit_the_column_or_row_of_a_large_json_integer`.

**Cost.** A scanner parses such a file twice: 4.8 to 5.1 s of CPU instead of 3.9 to 4.2 s for 240,000 rows, on a busy machine. A float from 2^53 on
after a block of nulls is now refused in a nested column, as in a flat one. A renaming scanner is refused for such a number in a column
that it does not read; the dataset's `schema` can leave that out.

**Wrong guesses.** We had tried leading nulls only in a flat column. My first check for a swap refused a selection of IDs beside an
unselected column of parent IDs, so the numbers that a selected column has in the file are now excluded.
