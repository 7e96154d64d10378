# Dates in Spark's legacy calendar were stored as other dates

**Found.** An independent model that tested export, import and upgrades suspected it. Spark 3.5 in the mode `LEGACY` wrote
1500-03-01 as Parquet's 1500-03-11, and a time of 1850 in Prague 136 s early.

**Cause.** The import ignored the footer keys that declare that calendar.

**Fix.** In such a file, a date or timestamp before 1582-10-15 is refused. So is a timestamp before 1900 if the footer names
a zone other than UTC. A conversion would need the zone tables of the writer's Java.

**Test.** `test_value_that_the_legacy_calendar_of_spark_shifts_is_refused`.

**Second fix.** I first accepted timestamps from 1582 on in a file that names no zone, because a writer in Prague and one in UTC produce the
same bytes for times that are 136 s apart. But that makes the file ambiguous, not right. Its timestamps before 1900 are refused too, even if the writer was in UTC.

**Assumption.** A file that names no Spark version looks like any other writer's, and is read as Parquet defines it.
