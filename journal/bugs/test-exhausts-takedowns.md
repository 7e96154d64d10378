# A slow first run left a load test no takedowns

**Found by** a model that ran the tests of the write path on a loaded machine.

**Symptom.** The second run of `consecutive_runs_are_right_while_a_node_restarts` had no figure `takedown successes`.

**Cause.** A run lasts for a number of rows, and sends 20 takedowns a second from a finite list. The first run took 25 s,
and used them all. So the test asserted a speed.

**Fix.** The first run leaves the last 100 takedowns. A run of ordinary length never reaches them.

**Test.** The same test, with its faults, rates and assertions unchanged.

**Cost.** None. The product is unchanged.
