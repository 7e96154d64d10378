# Tens of thousands of leases expired late

**Found by:** An independent model that tested limits.

**Symptom:** Of 32,478 leases that expired together, 42 of a sample of 50 were live after 5 s.

**Cause:** Each check ended 1,024 timers, in one transaction each, and then slept for 250 ms.

**Fix:** A check that has reached that limit is followed at once by the next. With more than 64 expired timers, up to 16 share a
transaction. Omitting only the sleep was not enough on a busy machine: 25 of 50 were still live, against 33.

**Test:** `thousands_of_leases_expire_together`.

**Cost:** If one timer of a batch was renewed or ended by another node, the batch costs one more transaction.
