# Unlimited stream options overflowed

**Found by** an independent model that tested the clients and connectors.

**Symptom.** With `buffer_bytes` and `max_batch_bytes` of `usize::MAX`, a Rust client with overflow checks failed with `INTERNAL`.

**Cause.** Two shares of the buffer, which can together exceed it, were added.

**Fix.** Each is subtracted with saturation. It has no cost.

**Test.** `a_batch_is_admitted_with_unlimited_options`.
