# A filtered, partitioned dataset with an explicit schema was refused

**Found by:** An independent model that tested the fixes of the clients.

**Symptom:** A write raised "adds column" although all files had one schema.

**Cause:** A schema counts as explicit where it differs from the first file. A filter can skip that file, so the check
assumed a default schema.

**Fix:** A filtered dataset is compared with its real first file. A scanner exposes neither that file nor its filter, so
only a fixed-size list of float32, the type of vectors, counts as explicit. A scanner whose schema drops a column is
still refused, and the error names the alternative: accepting it would silently drop the added columns of a default
schema.

**Tests:** `test_partitioned_source_may_have_an_explicit_schema`, an expected failure for a scanner that drops a column.

**Cost:** One more file footer is read. A partitioned scanner rounds float64 values in any column that its schema has as
a fixed-size list of float32.

**No safe fix exists for the scanner.** Let `feed/a/day=0` lack a column that `feed/b/day=1` has. A scanner of `feed` with the
default schema and the filter `day = 1` drops it by accident, and one of `feed/b` with an explicit schema on purpose. In
pyarrow 27 both had equal schemas, metadata, counts, batches, fragments and partition expressions, which is all that a scanner
exposes. Listing the partitions beside a scanned file does not tell them apart either.
