# A write committed after its final refusal

**Found by:** Two independent models, which tested the table core and checked recorded histories.

**Symptom:** An upsert or a create was refused for a missing object. Once the object existed, an earlier or later
attempt committed.

**Cause:** The fence of refused input let input of equal types pass, as if a refusal depended only on the schema. A
create stored no fence.

**Fix:** After such a refusal the node reads the remaining rows, and fences their fingerprint. A create is fenced by
name, request ID and fingerprint, also if search memory refuses it. Staging lets the reader run on, because cancelling
it could lose a batch from the hash.

**Test:** `test_refused_reference_stays_refused_once_its_object_exists`.

**Cost:** The refusal arrives only at the end of the stream.
