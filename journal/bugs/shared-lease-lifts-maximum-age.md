# The shared lease of blob URLs lifted the maximum lease age

**Found by** an independent model that tested the interfaces.

**Symptom.** With a maximum age of 5 s, a reader pinned an expired version for 30 s after one HTTP search.

**Cause.** A new lease on such a version inherits the last deadline of its holds. The shared lease has none, which
was taken for an endless one.

**Fix.** Leases without a token are ignored there. Tags stay endless.

**Test.** `shared_lease_does_not_lift_the_maximum_age`.

**Cost.** A reader cannot newly pin a version that only a shared lease holds.
