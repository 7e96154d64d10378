# Request IDs could not be compared across a replacement of the secret (partly open)

**Found by** an independent model that tested the write path's fixes.

**Symptom.** For a request ID from the hour before `--replace-secret`, both the repeat and a different write got `COMMIT_UNKNOWN` with the first write's version.
The correction of a refused write got the first refusal's code. Nothing was lost or applied twice.

**Cause.** Fingerprints are [keyed with the secret](hashes-confirm-erased-values.md), and no node has the replaced one.

**Fix.** Records and fences have a second digest, under the table's value key, which is compared only if the secrets differ. Nodes cache that key anyway, and an erasure deletes it.
A key in the catalog or in the nodes' directories was rejected, because it would outlast an erasure on the same disks as the hashes.

**Tests.** `a_repeat_is_acknowledged_after_the_secret_is_replaced`, `another_write_is_refused_after_the_secret_is_replaced`, `a_corrected_write_reuses_its_request_id_after_the_secret_is_replaced`.

**Cost and limits.** Records have format 5 and fences format 6, with about 26 more bytes. The symptom remains in these cases:

| Case | Reason |
| --- | --- |
| The table also had an erasure since the first write | A node that recognized the repeat could confirm a guess of erased values. `a_repeat_is_acknowledged_after_an_erasure_and_a_replaced_secret` is expected to fail |
| A refused create | It has no table. `a_corrected_create_reuses_its_request_id_after_the_secret_is_replaced` is expected to fail |
| The table had no value key, or its coordinator had not read it yet | A takedown must not wait for a file |
| Refused input whose columns changed since | Its hash has only the secret's key |
