# A dataset's explicit schema was refused if only a later file needed it

**Found by** an independent model that tested the clients and connectors. No release had it.

**Symptom.** A later file with timestamps without a zone, or with float64 vectors, was refused.

**Cause.** A schema counts as explicit only where it differs from the first file's. And a change of zone counted as inexact.

**Fix.** A change of zone is accepted: it keeps the instant, as in any other write.

**Test.** `test_explicit_schema_may_cast_only_a_later_file`.

**Open: no safe fix exists** for a cast that rounds. A dataset with its first file's schema equals one with the default schema,
whose later files must not be rounded silently. That case of the test is expected to fail.
