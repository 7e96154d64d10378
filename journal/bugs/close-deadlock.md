# `Result.close()` deadlocked in a signal handler

**Found by:** An independent model that tested the clients.

**Symptom:** A SIGTERM handler that closed a waiting result never returned. From another thread or task, `close()`
waited for the read.

**Cause:** Handlers ran while the suspended wait held the stream's lock, which `close()` took.

**Fix:** A wait releases the lock before handlers run, so they may also read. `close()` cancels a token that every wait
observes, and never waits.

**Tests:** `test_signal_handler_may_use_a_waiting_result`, `test_close_ends_the_wait_of_another_task_or_thread`.

**Cost:** None.
