# Concurrent exports overwrote each other

**Found.** An independent model that tested export, import and upgrades ran four exports to one file. In 15 of 400
rounds, two succeeded.

**Cause.** The export checked the destination and then renamed.

**Fix.** It renames with `RENAME_NOREPLACE`. Where a file system lacks that, a file is hard-linked, and a directory is
renamed, which can replace only an empty one.

**Tests.** `one_of_concurrent_renames_to_a_destination_succeeds`. The fallback is not tested.
