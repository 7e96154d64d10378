# `create-credentials` overwrote `ca.key` if `ca.pem` was missing

**Found by:** An independent model that tested the operator's tools.

**Symptom:** After `ca.pem` had been moved to a client, adding a host created a second authority and destroyed the first one's
key.

**Cause:** Only `ca.pem` was tested for the presence of both files.

**Fix:** The command refuses to create `ca.pem` or `secret` while a host's directory has one, and names that copy. It never
replaces `ca.key`.

**Test:** `credentials_are_not_replaced_if_one_of_their_files_is_missing`.
