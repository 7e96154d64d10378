# A node of the previous release joined an upgraded cluster

**Found by:** An independent model that tested upgrades.

**Symptom:** With etcd, such a node started beside or after the new ones, was ready, and committed writes. Only its connections to
other nodes were refused.

**Cause:** No catalog value that every node reads had changed its format.

**Fix:** The first new node that joins rewrites `cluster/state` in format version 2. Earlier nodes refuse it when they start,
and exit if they are running.

**Test:** `the_first_start_after_an_upgrade_excludes_earlier_releases`.

**Cost:** A cluster on etcd cannot be downgraded either.
