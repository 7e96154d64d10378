# Dates in Spark's legacy calendar were stored as other dates

**Found.** An independent model that tested export, import and upgrades suspected it. Spark 3.5 in the mode `LEGACY` wrote
1500-03-01 as Parquet's 1500-03-11, and a time of 1850 in Prague 136 s early.

**Cause.** The import ignored the footer keys that declare that calendar.

**Fix.** In such a file, a date or timestamp before 1582-10-15 is refused. So is a timestamp before 1900 if the footer names
a zone other than UTC. A conversion would need the zone tables of the writer's Java.

**Test.** `test_value_that_the_legacy_calendar_of_spark_shifts_is_refused`.

**Open.** A file that names no Spark version is read as Parquet defines it, and so are timestamps from 1582 on in a file that
names no zone. No fix is possible: a writer in Prague and one in UTC produce the same bytes for times that are 136 s apart, and a file
without a version looks like any other writer's. A refusal would refuse all their exact values. That case of the test is expected to fail.
