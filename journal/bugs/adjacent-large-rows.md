# Adjacent large rows took a small search node past its memory limit (partly open)

**Found by** an independent model that tested [the memory of loads](segment-load-memory.md).

**Symptom.** 100 adjacent captions of 1.6 MB among 100,000 rows took a node with a limit of 330 MiB to 438 to 529 MiB.

**Cause.** Five steps sized their chunks by the mean row: the Parquet reader, the writer of the row file, its reads of whole columns, filters on it,
and the encoding of filter codes. Row groups bounded nothing, because they were cut by their compressed size.

**Fix.** A row group ends at 16 MiB of decoded values, and a batch ends with its row group. The row file's chunks follow the sizes of their records.
A segment with such rows in a file encodes no column before a filter needs it.

**Wrong guesses.** I first missed the filter codes, and the peak stayed at 513 MiB. Their batches must have equal row counts. I did not shrink them all to fit
the largest rows, since that could mean a batch for every row and column.

**Tests.** `test_adjacent_large_rows_load_within_the_memory_limit`, `test_adjacent_large_rows_are_filtered_within_the_memory_limit` and
`adjacent_large_rows_are_decoded_in_small_batches`.

**Cost.** A segment that compresses well has more row groups, each with its own dictionaries. The format is unchanged.

**A filter that needs the codes of the large column itself** stayed open at first. A column with a batch of over 32 MiB now gets no codes in that segment, so the general evaluator tests it,
in chunks that follow the records' sizes. Batches of a column in memory have about 4 MiB instead of 32,768 rows.

**Still open,** with an expected failure: a segment with the row groups of an earlier release.
