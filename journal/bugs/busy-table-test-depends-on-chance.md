# The test of a slow coordinator's busy table passed by chance

**Found by:** Repeats of `test_slow_coordinator_keeps_only_the_takedowns_of_the_table_that_it_loads`, after its check of the takedowns' route was restored. Of 14 runs, 2 failed and 2 waited over 20 s.

**Cause:** A table is busy while commits take half of the time. The test's upserts spent most of theirs on uploads, and a commit took 1.4 ms, so the node rightly listed no table.

**Fix:** A proxy delays the requests that name the table's log by 25 ms. All of 15 runs then listed the table at once, at a load average of 60 to 68. The first version had a wrong key, and passed 15 runs without any delay, so the test asserts that it delays.

**What failed:** A delay of 10 ms for all requests to the catalog. Probes then failed, and the check of the route took up to 44 s.

**The restored check** is that under half of 20 takedowns commit on the fast node. It ignores a takedown during which a failover happened, because a busy machine causes those. It fails for the idle table.
