# A resumed import misjudged its files and its rows

This concerns the local progress file of 0.2.0. [Progress in the catalog](../import-progress.md) replaced it, and the tests of its formats.

**Found.** An independent model that tested export, import and upgrades renamed a job's directory, and the resume
revived deleted rows. So did the repeat of an import that could not print its result. Later, an independent model that
tested the operator tools replaced a file with one of equal size and time, and got a mixture of both; it also erased
another writer's value through a resume of JSON with omitted keys.

**Cause.** Records under another path were ignored. Progress was removed before the result was printed. A file's
identity was its size and time. A row count stood for "the table has only this import's rows".

**Fix.** Progress format 2 records a hash of each file. A resume stops if the hash differs, or if it is recorded under
another path; skipping those chunks would be wrong if the directories or referenced files differ. Progress is removed
last. A resume that must not replace rows looks up the IDs of each new chunk; an unconfirmed chunk is repeated without
that lookup, because its rows may be its own. A final refusal of an unconfirmed chunk discards its request ID, which the
cluster would refuse for an hour.

**Tests.** `python/tests/imports/test_import_resume.py`, and `test_unconfirmed_chunk_with_a_vanished_object_is_applied_once`.

**Cost.** An import reads its input once more, to hash it. I first matched moved files by size and name, which misses a
renamed copy and confuses shards of equal size.
