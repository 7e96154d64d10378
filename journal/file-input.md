# Reading users' files exactly

## Problem

Ordinary files from Spark, pandas, Hugging Face and NumPy were imported with changed values, or were
refused after some of their shards had been committed. A bit flipped in an export was restored
without an error. The rule is now that a value is stored exactly, or refused with its cause.

## Decisions

**Export checksum.** Parquet's page checksums were the first idea, but the library does not write
them, and they cover neither page headers nor the footer, where one bit renames a column. A manifest
beside the files would not protect a single-file export, or a copy without it. A hash in the footer
cannot be trusted until the footer is parsed, and a flip in its key turns the file into one that has
no checksum. So a BLAKE3 hash follows the magic number, and `created_by` declares it a second time.
No single flip removes both declarations. The cost is one more read of each file at a restore.

**Parquet memory.** The decoder allocates what a page header declares: 7 GB for a 3 kB file. A wrapper
now compares each page with its column chunk first, and such files fail with a peak of 48 MiB. A
valid file whose 1,000 rows share one 3 MB dictionary value overflowed a batch, because the batch size
came from the encoded size. Smaller batches would need the decoded size, which the footer need not
have. Reading strings and binaries as views copies nothing until a chunk is cut by its real size:
that file imports with a peak of 590 MiB.

**INT96.** A fixed unit is wrong either way: nanoseconds wrap 9999-12-31 to 1816, and microseconds
truncate pyarrow's nanoseconds. The column is scanned once to choose the unit.

**Rows that were not read.** The library limits its batch size by the footer's total row count, so a
total of 0 yields no rows. Concatenated Parquet or IPC files, a stream cut between batches, and a CSV
quote that is never closed all look like valid, shorter files. Each now has its own check.

**Table formats.** Replaying a Delta log correctly needs checkpoints, deletion vectors and column
mapping, and Iceberg and Hudi need their equivalents. A partial reader would revive deleted rows
in the cases it lacks, so these directories are refused, and so are files inside them, which a shell
pattern would otherwise reach.

**Type inference.** Merging Arrow types row by row loses what decides exactness: `Int64` and `Float64`
do not say whether an integer exceeds 2^53. Properties of the values are collected instead, from the
original digits, and the type is chosen once. Keeping every string as text is exact, but a filter then
compares timestamps by their characters and returns embargoed rows. Refusing every column that has
one date would refuse captions. The threshold is half of the values. CSV rows are encoded as JSON
objects, so that both formats have one decoder.

**Resuming after a restore.** Checking whether a committed chunk's rows exist cannot tell a rollback
from a takedown, and the version list loses a restore when retention expires. Each restore now leaves
one small catalog key, and each chunk records its version, which decides the question exactly.

## Text with two readings

An audit merged `5.000` from a semicolon file as 5, stored ` revoked` from `1, revoked`, and lost a
revocation between two captions with quotes. The options below were reasoned about, not built.

| Text | Rejected option | Why |
| --- | --- | --- |
| `5.000` | A semicolon implies thousands separators | Programs write semicolons with decimal points, and German spreadsheets can write commas |
| | Refuse it in every numeric column | Most files with three decimals would need an option |
| `1, revoked` | Trim every unquoted cell, like the header | pandas writes the caption `pier ` without quotes, so an exact value would change silently |
| | Refuse it always | `id, rights` shows what its author meant |
| Joined rows | Refuse every cell with a line break | Real captions have them |
| | Count the delimiters of each line | In `id,caption`, the second line `Paris, France` counts as a row. Requiring an ID removes that case |

The first pass records one example for each column and file, and decides once the types are known,
because `5.000` is harmless in a text column and padding in a numeric one. Each refusal names its remedy.
Two misreads remain undecidable: `5.000` in a float column of a comma-separated file, and a caption
that is wholly enclosed in its own quotes.

Of 81 rewritten forms of a CSV feed and 60 of a JSON Lines feed, 25 and 14 are refused with their cause.
The others give the expected rows, or store the text as it was rewritten.

**Omitted keys.** All JSON files shared one set of columns, so a key of one file became null in the rows
of the others. Each file now has its own, as in the other formats. Within a file, one upsert for each set
of keys would preserve the values, but a chunk would no longer be one commit with one request ID, which
resuming relies on. Refusing every such file would refuse Spark's output, which omits nulls. So it is
refused only where a null can erase something: in a table with rows that this import did not write.
