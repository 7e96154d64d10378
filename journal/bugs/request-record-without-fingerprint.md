# A request record of 0.1.0 acknowledged any write (its repeat is open)

**Found by** a model that reviewed the project's known limits.

**Symptom.** For an hour after an upgrade, another write with a used request ID was acknowledged and not applied.

**Cause.** Records of format 1 have no fingerprint, and were taken to match every write.

**Fix.** Such a write gets `COMMIT_UNKNOWN` with the version of the recorded one, and is not applied. The random IDs of an import's chunks still count as repeats.
I first argued that no fix exists, because the writes cannot be told apart. That only rules out a definite answer.

**Why a true repeat gets the error too.** The record has the version, the sequence, the row count and a time. The log entry has the names of the operations and the
joint effect of all writes of that version. Nothing has the request. So a delete of ID 1, of IDs 1 and 99 while 99 has no row, and of `agency = 'a'` while only row 1 matches leave equal
records and tables. Whichever of them arrives next may be the repeat or another write, and acknowledging another write would leave a row 99 or a new row of that agency in place.
The same holds for updates, and for restores of versions with equal rows.

An upsert or a create could be compared with its committed rows, but only if it had its version to itself and that version is retained. That needs a comparison of a stream with stored rows
and blobs, for one hour of one upgrade, and would leave the other writes as they are. I did not build it.

**Tests.** `a_request_id_of_format_version_1_acknowledges_and_applies_no_write`. `a_repeat_of_a_write_of_format_version_1_is_acknowledged` is expected to fail.
