# The cluster clock jumped by the length of an outage

**Found by** two independent models, which tested the catalog and the tables.

**Symptom.** etcd and the coordinators lost power while a worker kept running. A version that had to be retained for
35 s gave `SNAPSHOT_EXPIRED` after 7 s. After an outage of 65 minutes, a request record would have expired at once.

**Cause.** The worker's clock ran through the outage, and the restarted coordinator resumed from the stored time. It
stamped commits with that time, and the worker then stored its own.

**Fix.** A node that finds itself more than 8 s ahead of the stored time returns to it, and never stores such a lead.
Whatever decides an expiry, and the stamps of versions and leases, use `read_time_ms`, which reads the catalog when
the lead is that large. Request records, fences and timers keep the estimate, which can only make them last longer.

A shorter outage still leaves a skew of up to 10 s. Request IDs have 5 minutes of margin. A version is retained for
those 10 s more unless the wall clock confirms its age, so neither clock alone can expire it early.

**Test.** `node_that_outlived_an_outage_does_not_expire_later_versions`, with outages of 3 to 4,000 s.

**Cost.** At most one more catalog read in about 6 s on a node that commits or grants leases. The clock also stands
still under etcd's alarm `NOSPACE`, so retention and maximum ages last that much longer.

**Wrong guesses.** The first design stopped every clock at the bound. A cut-off fetch worker would then have accepted
old grants forever, and survivors would have stayed 8 s ahead of restarted nodes. Returning to the stored time after
one read was wrong too: a read that was sent during the outage, or whose reply waited in a paused process, says
nothing about the present. A worker that has not read the catalog since an outage would refuse fresh grants, so it
now reads the time before it refuses one.
