# `status --wait-replicated` timed out on a replicated cluster

**Found by:** The restored test of a drain beside a storage controller without workers. It had been loosened to wait for the controller's move before its 15 s began.

**Symptom:** The wait took either 7.5 s or over 15 s: the latter in 3 of 9 runs on one busy core.

**Cause:** The command doubled its interval, so it polled after 0, 1, 3, 7 and 15 s. The drain ended after about 7.4 s, and the next poll was just beyond `--timeout-seconds=15`.

**Wrong guesses:** That load delayed the verdict, and that the former controller's upload delayed the move. With a poll each second, six runs took 7.4 to 7.6 s.

**Fix:** The interval is a tenth of the wait so far, from 1 to 10 s.

**Test:** `test_drain_finishes_while_the_storage_controller_reaches_no_worker`, without the added wait. It failed only in those runs.

**Cost:** About 35 instead of 14 status calls in the first 100 s of a wait.
