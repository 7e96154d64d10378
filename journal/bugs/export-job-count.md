# `export --jobs 256` overloaded an idle coordinator

**Found.** An independent model that tested the operator tools got `OVERLOADED` with 256 jobs, but not with 64.

**Cause.** Each job opened a stream at once, and together they exceeded the read memory of their token.

**Fix.** At most 32 jobs run at a time. `--jobs` still sets the number of ranges.

**Cost.** More than 32 jobs add no speed. This was not measured.

**Test.** `test_export_with_the_maximum_job_count_does_not_overload_a_coordinator`.
