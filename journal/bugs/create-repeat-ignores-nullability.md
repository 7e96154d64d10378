# A create with another nullability counted as a repeat

**Found by** an independent model that tested tables, as a lead.

**Symptom.** It was acknowledged, although the table had the columns of the first create.

**Cause.** The fingerprint omitted nullability.

**Fix.** It includes it, except in a comparison with a record of an earlier release.

**Tests.** `a_create_with_another_nullability_is_no_repeat`.

**Cost and limits.** None.
