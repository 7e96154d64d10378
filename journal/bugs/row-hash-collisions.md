# Different values had one hash

**Found by** an independent model that tested the core. I found the CRC's collisions while looking for others.

**Symptom.** After a change from `[0.0, 0.0]` to `[null, null]`, a stale conditional upsert got no `CONFLICT` and undid it. A write that differed only so from the one
that had used its request ID was acknowledged and not applied. The same held for a 128 × 128 matrix or mask and its transpose, and for `[-1, 0, 0, ...]` of any two lengths from 128.

**Cause.** A list of numbers was hashed by its bytes or, with a null, by its items' hashes, and the hash of a null is 0. Values from 1 KiB were hashed with CRC-64, for speed.
A CRC is linear, so in a CRC of CRCs only the sum of an element's two indexes matters. Eight bytes of ones clear its state, after which zeros change nothing.

**Fix.** Every value is hashed with XXH3, and the two encodings of a list have separate hashes. A fingerprint also has the legacy hash, which is compared only with
the records and fences of earlier releases, so their repeats and refusals hold. I found no such collision in structs, maps or parameters.

**Tests.** `test_similar_values.py`, `a_record_with_the_legacy_hashes_of_its_values_holds`.

**Cost and limits.** Request records have format 5. Each written value is hashed twice. For an hour after an upgrade, a colliding write can still pass as the repeat of an earlier release's write.
