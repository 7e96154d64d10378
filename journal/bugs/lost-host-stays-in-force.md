# `--lost-host` stayed in force after that host had returned

**Found by:** An independent model that tested the catalog, by reading. The test below then reproduced it.

**Symptom:** A later recovery did not wait for that host, although it could hold the only intact copy of a commit.

**Cause:** The supervisor kept the option for the life of its process.

**Fix:** It forgets the declaration once that host's member answers a linearizable read, in a comparison of the databases.

**Test:** `a_lost_host_that_has_returned_is_needed_for_the_next_recovery`.

**Cost:** A host that is lost twice must be declared twice.
