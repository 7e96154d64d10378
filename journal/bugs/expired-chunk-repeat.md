# A chunk that was repeated after an hour revived deleted rows

This concerns the local progress file of 0.2.0. [Progress in the catalog](../import-progress.md) replaced it, and the tests of its formats.

**Found.** The model that built the import reasoned that `--repeat-unconfirmed` undoes later deletes. An independent
model that tested export, import and upgrades reasoned the same of an import that is suspended with a chunk in flight.

**Cause.** After an hour the cluster discarded the request ID.

**Fix.** The record of a request ID with the prefix `pinrank-import/` is stored among its table's keys, where it does not
expire. So a repeat is recognized at any time, without an option. A finished import releases its records. They last one
more hour, because a paused coordinator may still hold an attempt. A record can outlast an erasure, so its fingerprint
includes the random request ID, of which its key has only a hash.

| Rejected, by reasoning | Defect |
| --- | --- |
| `base_version` | The base expires too, and a row that was inserted and deleted equals its base |
| Deciding from the table's rows | A chunk that never committed, and one that was committed and deleted, leave the same rows |
| A deadline in the client | The process can be suspended between the check and the send |
| A tag or a lease on the base version | It blocks erasures and garbage collection |

I first argued that no fix is possible, because unlimited records would grow the catalog and keep hashes of erased values.

**Tests.** `a_chunk_is_applied_once_until_an_hour_after_its_release`,
`unconfirmed_chunks_are_not_applied_twice_on_the_next_day`, `test_finished_import_releases_only_its_own_request_records`.

**Cost.** Two actions. An import that is never finished leaves one catalog key for each chunk until its table is dropped.

**Open.** The records of an import that an earlier release began still expire. The two histories in the table above
then leave the same cluster and the same progress file, so no fix is possible. The import stops, and only
`--repeat-unconfirmed` writes: `test_repeat_of_an_expired_chunk_of_format_1_does_not_revive_a_deleted_row` is expected to fail.
