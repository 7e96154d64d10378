# Large reads hung after a bulk load

**Symptom.** After a bulk load, every large read on the table's coordinator hung until that node was restarted.

**Cause.** Bulk computations share a semaphore, which grants a permit to a waiter whether or not it is polled. A merge of history runs reads ahead through buffered streams.
Their waiters got all permits, while the merge, which alone polls them, waited for one itself.

**Fix.** The wait for a permit is a task of its own, so a granted permit is always used and returned. Reading ahead less would have fixed only this caller.

**Test.** `computations_that_are_not_polled_block_no_other`.

**Cost.** One more task for each expensive computation.
