# A reader's lease from release 0.1.0 had no maximum age

**Found by** an independent model that tested backups and upgrades.

**Symptom.** After the upgrade, a reader renewed its lease without end, read an erased row and blocked the erasure.

**Cause.** Such a hold stores no deadline and no role.

**Fix.** A renewal by a token below admin is refused once the maximum age has passed since the grant. The lease then
ends with its TTL. It is not released, because its owner may be an admin.

**Test.** `reader_cannot_renew_a_lease_of_release_0_1_0_past_the_maximum_age`.

**Cost.** None.

**Rejected.** A migration at the start cannot know the role of a token that was derived from the secret file.
