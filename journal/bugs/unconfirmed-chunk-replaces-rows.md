# A resume repeated an unconfirmed chunk without looking up its IDs

This concerns the local progress file of 0.2.0. [Progress in the catalog](../import-progress.md) replaced it, and the tests of its formats.

**Found.** By reading, by the model that added the lookup for unsent chunks. If a chunk was in flight at a crash and
never committed, its repeat could erase another writer's value with an omitted key, or replace a row with a default ID.

**Cause.** The lookup was skipped, because the rows that it finds may be the chunk's own.

**Fix.** If the table has one of the IDs, the import sends an empty upsert with the chunk's request ID. `ALREADY_EXISTS`
proves that the chunk has committed, so its repeat changes nothing. Success proves that it never will, and the import stops.

**Cost.** One lookup and at most one empty write for each unconfirmed chunk of such input. If the import crashes between
the empty write and its record, and the other writer's row is then deleted, the resume asks for `--restart`.

**Test.** `test_omitted_key_of_an_unconfirmed_chunk_does_not_erase_a_value`.
