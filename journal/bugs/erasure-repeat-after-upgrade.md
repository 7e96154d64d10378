# After an upgrade, the repeat of an `erase` was refused

**Found by:** An independent model that tested backups and upgrades.

**Symptom:** `ALREADY_EXISTS` instead of the first erasure.

**Cause:** The earlier release gave an erasure the fingerprint of a plain takedown.

**Fix:** That fingerprint is accepted if the erasure's record exists. Without that condition, a plain takedown would
pass as an erasure.

**Test:** `a_repeat_finds_an_unmarked_erasure_but_not_a_plain_takedown`.
