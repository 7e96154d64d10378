# A second `Query::filter` replaced the first

**Found by:** An independent model that tested the clients.

**Symptom:** Narrowing a search for cleared photos returned revoked ones.

**Cause:** The builder overwrote the field.

**Fix:** Predicates are joined by `AND`, and the highest `min_score` counts.

**Test:** `repeated_conditions_of_a_query_all_apply`.
