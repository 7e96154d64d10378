# One very slow worker made the coordinators degraded in turn

**Found by** a [run on separate machines](../time-breakdown.md).

**Symptom.** Duties moved from one coordinator to the next. No request failed.

**Cause,** by reasoning, since that run was not repeated. A probe was cancelled after 1.5 s, so a late reply looked like a lost link. If a worker answers half of its probes in time, a coordinator often misses three in a row while one of nine peers succeeds.

**Fix.** A probe stays open for 10 s. A late reply proves the link, and the node counts as reachable for 10 s more. Requiring most peers to do better was rejected, because three of four coordinators can be cut off together.

**Test.** `test_late_replies_of_a_worker_change_no_verdict`.

**Cost.** A link that fails just after a late reply is noticed up to 10 s later. A coordinator whose own link delays every call by up to 10 s keeps its duties.
