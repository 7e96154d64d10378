# Request IDs cannot be compared across a replacement of the secret (open)

**Found by** an independent model that tested the write path's fixes.

**Symptom.** For a request ID from the hour before `--replace-secret`, both the repeat and a different write get `COMMIT_UNKNOWN` with the first write's version.
The correction of a refused write gets the first refusal's code. Nothing is lost or applied twice.

**Cause.** Fingerprints are [keyed with the secret](bug-hashes-confirm-erased-values.md), and no node has the replaced one. A fence under that key must
therefore refuse every write with its ID, or the refused write could commit.

**Why it is open.** A key in the catalog would be in etcd's files, beside the hashes that it protects. A key in a stored file is a new format, and puts a file read
on the path of takedowns. Without a key, etcd's files confirm a guess of erased values, which is worse.

**Tests.** `a_repeat_is_acknowledged_after_the_secret_is_replaced` and `a_corrected_write_reuses_its_request_id_after_the_secret_is_replaced` are expected to fail.
