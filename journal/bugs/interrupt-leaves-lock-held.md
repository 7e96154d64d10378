# An interrupted iteration hung on CPython 3.14

**Found by:** The model that checked the Ctrl-C guarantee on CPython 3.10, 3.12, 3.13 and 3.14. The guess was that a
batch could be lost.

**Symptom:** On 3.14, continuing a result after an interrupt never returned.

**Cause:** An exception at the entry of `with self._lock` left the lock held.

**Fix:** The first consumer is recorded by an atomic `dict.setdefault`, without a lock. On each of the four versions, 40
scans under about 8,000 timer interrupts were complete.

**Tests:** `test_iteration_continues_after_an_interrupt_at_any_call` hung on 3.14, and passes. CI runs only 3.11.

**Cost:** None.
