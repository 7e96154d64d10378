# A leftover `--replace-secret` reinstalled a replaced secret

**Found by:** An independent model that tested the catalog and its deployment.

**Symptom:** A node kept the option of an earlier replacement and missed the next one. At its start, it stopped the other nodes
and made the old tokens valid.

**Cause:** The option names only the node's own fingerprint, and the catalog did not remember earlier ones.

**Fix:** The transaction that replaces a secret records the old fingerprint under `cluster/retired-secrets/`, and a node with such
a secret is refused whatever its options are.

**Test:** `a_replaced_secret_does_not_return_with_its_former_option`.

**Cost and alternatives:** An operator cannot return to an earlier secret. Replacements by earlier releases were not recorded.
Deriving the option's value from the state would also end its effect, but the refusal would then offer the option that reinstalls
the old secret.
