# A text dataset rounded the integers of a later file

**Found by** an independent model that tested the clients and connectors, as a lead.

**Symptom.** The first CSV or JSON file made a column `float64`, and 9007199254740993 in the second was rounded.

**Cause.** [The check of a dataset's files](dataset-files-altered.md) assumed that a parser keeps each value or fails.

**Fix.** A float of 2^53 or more is refused where the file alone has an integer type. Fractions and large integers in one file
are still read as every pyarrow reader reads them.

**Test.** `test_integer_of_a_later_text_file_is_not_rounded`.

**Cost.** Such integers are refused even if a float holds them exactly, as in pyarrow's cast of a Parquet file.

**Missed at first.** Another independent model showed the same rounding if the column is null in the later file's first block, or if
the scanner renames it. Both are refused: `test_late_or_renamed_json_integer_is_not_rounded`. After a first block of nulls, so is a
real float of 2^53 or more.
