# A corrected write cannot reuse its request ID after two refusals (open)

**Found by** an independent model that tested the fixes of commits.

**Symptom.** An upsert was refused for a missing column, and after `add_columns` for a value out of range. Its correction
was refused too.

**Cause.** A fence stores one set of column types. After refusals under two sets, it refuses all input with those column
names, because otherwise the first refused write could commit, which is worse.

**Not tried.** Storing every refused set of types, which needs a new format of the fence.

**Test.** `test_corrected_write_reuses_its_request_id_after_two_refusals`, an expected failure.
