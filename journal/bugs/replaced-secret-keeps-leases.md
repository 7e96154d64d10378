# The leases of a replaced secret's tokens blocked erasures

**Found by:** A model, which recorded it as a known issue with an expected failure.

**Symptom:** After `--replace-secret`, the invalid tokens stayed listed, and their leases lasted for their TTL, of up to 30 days.

**Cause:** Only a revocation ended a token's leases.

**Fix:** The replacement already writes a key under `cluster/retired-secrets/`. A lease or a token record with an earlier revision belongs to
a replaced secret. Each starting coordinator releases those leases in the background, and `list_tokens` omits and deletes those records.
The grant of a lease compares `cluster/state`, so a node that has not yet seen the replacement cannot add one.

**Test:** `test_leases_end_with_the_secret_of_their_token`, `test_only_tokens_of_the_last_secret_keep_their_leases_after_a_restart`,
`a_node_that_has_not_seen_the_replacement_of_its_secret_grants_no_lease`.

**Cost:** One compare for each grant, and one listing for each `list_tokens` and each start of a coordinator; two after a replacement.

**Limit:** Releases before 0.2.0 recorded no replacement. A token that an old node issues between the replacement and its exit stays listed.

**Rejected:** Revoking the listed tokens, which misses those that were signed with `--secret-file`. Releasing before the node serves,
which would keep it from starting during etcd's alarm `NOSPACE`.
