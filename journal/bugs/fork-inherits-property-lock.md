# A forked child hung on `Result.schema`

**Found by:** An independent model that tested the fixes of the clients.

**Symptom:** On Python 3.11, a child that was forked while another thread read a result's `version` blocked forever.

**Cause:** Before Python 3.12, `functools.cached_property` has one lock for all instances, which the child inherited locked.

**Fix:** Plain properties cache the values without a lock.

**Tests:** `test_child_that_is_forked_during_a_property_call_can_call_it`.

**Cost:** None.
