# A second erasure on a full disk names no blocker (open)

**Found by** an independent model that tested the fix for erasures beside overlapping leases. It ran the case and its control once.

**How it showed.** While an erasure waited for a lease, a second one of that table was `purging` without blockers for 45 s. It finished 5 s after
the release. Each restart during the wait also ran one more job, which took 500 kB of a 2 MiB reserve.

**Cause.** `wait_for_earlier_leases` keeps the table's only erasure task running, and a running task gets no new erasures. It waits only after a job.

**Why it is open.** It was found too late to test a fix, and none was tried. The wait stays: without it, steady readers block an erasure for ever.
A fix would record the running purge's blockers in the table's other erasures.

**Test.** None.
