# `cluster up --replace-secret` published an invalid token

**Found by:** An independent model that tested the catalog and its deployment.

**Symptom:** Every local command failed with `UNAUTHENTICATED` after the documented replacement.

**Cause:** `admin-token` was reused without verification.

**Fix:** Once the nodes are ready, a token that the secret did not sign is replaced. A refused start leaves the file unchanged.

**Test:** `a_local_cluster_has_a_valid_token_after_its_secret_is_replaced`.
