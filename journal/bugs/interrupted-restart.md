# An interrupted `import --restart` of .npy files could not be resumed

This concerns the local progress file of 0.2.0. [Progress in the catalog](../import-progress.md) replaced it, and the tests of its formats.

**Found.** An independent model that tested the fixes of the import killed an import, and then its restart. The resume
asked for `--first-id`. No release had this bug.

**Cause.** A restart removes the first run's records, so the resume took that run's rows for another writer's.

**Fix.** The progress file records the path and fingerprint of each file whose rows `--restart` has allowed to replace.
The resume looks up the IDs of all other files, such as a shard that was added later.

**Test.** `test_interrupted_restart_of_rows_without_ids_is_resumed`.
