# `to_dataset()` and `export` could not exclude takedowns

**Found by** an independent model that followed the manual as a new adopter.

**Symptom.** Below the role admin, a DuckDB report or an export of last month's tag got `PERMISSION_DENIED` after one takedown. The error
advised `exclude_takedowns`, which neither took.

**Cause.** Both start several scans themselves, and had no such parameter.

**Fix.** Both take it, and use one `takedown_version` for all their scans, so that a join or the parts of an export agree. An export leases
that version too, and counts its rows first, because its footers record the total. A dataset does not lease it: nothing would release that lease with the
snapshot's, and it would delay erasures. Once that version has expired, its bars [come from the history](takedown-version-expires-under-lease.md).

**Test.** `test_reader_excludes_the_takedowns_of_one_version`, `test_writer_exports_an_old_version_without_its_takedowns`.

**Cost.** With the option, one more read, and for an export a second lease.
