# An upsert after a restore was quadratic in the takedowns

**Found by** an independent model's test of limits.

**Symptom.** After a restore with 43,200 distinct reasons, an upsert of those IDs took 13.7 s instead of 0.1 s.

**Cause.** Its rebase united the whole list of barred IDs once for each change of the bars.

**Fix.** It does so once for each run of takedowns or of liftings.

**Test.** `rebase_applies_many_takedowns_and_liftings_in_order`. It asserts no time; the earlier code would need 10^11 steps for
it.

**Cost.** None.
