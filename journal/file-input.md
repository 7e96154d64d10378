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

## Misreads with exit status 0

A review of 0.2.0 found five inputs that were stored wrongly without an error. [Missing matrices](npy-joins.md) have their own entry.

**Skipped files.** `merge DIR` skipped a `.csv.gz` with a notice, and its row stayed `cleared`. Reading gzip alone would leave the same
fault for `.xlsx`, so the default is inverted: a file is skipped only if its type is known to hold no rows. Refusing everything but
`_SUCCESS` would refuse a downloaded data set's `README.md`, and images beside their sheet. Compressed text is decompressed once, to an
unnamed temporary file that is then mapped like any other. Streaming it would need no disk, but both passes seek to splits, and
would each decompress it on one core.

**Null markers.** `\N` was stored as text, and one `n/a` made a column of fees text, so `fee > '100'` matched 40. Reading pandas' list of markers as
null everywhere would erase the country `NA` and the rights `None`. The column's type decides instead: outside text a marker has one
reading. In text, `\N` is nobody's caption, so it is null. `NULL` is the same fault from another database, but could be a word, and is refused.
A file with `\N` also escapes tabs as `\t`. Decoding that would corrupt Windows paths in any other file, so a backslash beside `\N` is refused.

**Numbers as text.** Markers were only one way to make a number column text; `#DIV/0!` and `1,250.5` were others. The rule for dates now covers
numbers: a column of mostly numbers must be numeric or be declared. A leading zero exempts it, because postal codes would otherwise be refused. My first version counted
only plain numbers, and missed columns in which every value has a currency sign or a decimal comma. Refusing those left German files no way to
load, hence `--decimal-comma`. Detecting that comma was rejected: `1,2` in a tab-separated file is as likely a list.

Of 84 rewritten forms of a five-row CSV file, 0.2.0 imported 12 with a different result and no warning. Four still differ: another order of columns, an extra column,
`12000.0` as a float, and the serial dates below. The other eight had stored numbers as text, and are refused with their cause. A tab-separated file gave the same counts. JSON Lines
had only the first three, and `merge` had none, before or after.

**Times without an offset.** `18:00:00` in a New York column was read as UTC, and shown as 13:00. Reading it as local time would refuse no file.
But the same request would then silently store another instant than in 0.2.0, and during an upgrade two nodes would
answer one predicate differently. Arrow's own libraries disagree too: pyarrow's cast takes UTC, and the Rust cast takes local time. So it is refused unless the column's zone
is UTC, in the two places that every path shares: the parser of literals and the cast. The round-trip test then showed that the Python client sent zoned Arrow scalars without an
offset. It also let pyarrow take a naive `datetime` in a list of zoned ones for UTC.

**What no reader can know.** `5.000` in a comma-separated file and `"pier"` are the bytes that pandas and pyarrow write for 5.0 and `pier`
([details](bugs/grouped-number-in-comma-file.md)). Any rule that refuses one meaning refuses those ordinary files, so the manual assumes RFC 4180 and a decimal point.
Likewise a Parquet file that names no Spark version is indistinguishable from any other writer's. Dates saved as a spreadsheet's serial numbers are
integers to a new table; an existing date column refuses them.

## Pairing by several numbers was wrong

The first rule for joins paired names whose numbers were all equal. An independent model showed that it gave
`emb_rank0_part1.npy` the rows of `meta_part0_rank1.parquet`, and that it refused `emb_0.npy` beside `train-00000-of-00003.parquet`, whose
second number is constant. So only the one number that varies pairs files. Names with several, such as dates, must be equal from their first
digit on. A directory with one file of each side pairs them too.
