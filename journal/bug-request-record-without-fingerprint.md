# A request record of 0.1.0 acknowledged any write

**Found by** a model that reviewed the project's known limits.

**Symptom.** For an hour after an upgrade, another write with a used request ID was acknowledged and not applied.

**Cause.** Records of format 1 have no fingerprint, and were taken to match every write.

**Fix.** Such a write gets `COMMIT_UNKNOWN` with the version of the recorded one, and is not applied. The random IDs of an import's chunks still count as repeats.
I first argued that no fix exists, because the writes cannot be told apart. That only rules out a definite answer. Comparing row counts or operations proves no equality.

**Tests.** `a_request_id_of_format_version_1_acknowledges_and_applies_no_write`.

**Cost and limits.** A true repeat across that upgrade gets the error too.
