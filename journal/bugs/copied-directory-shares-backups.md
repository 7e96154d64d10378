# A copy of a stopped cluster continued the backups of the original

**Found by:** An independent model's test of the rule for the ownership of backups.

**Symptom:** After a directory was put back from a copy, a restore revived a later takedown. A staging clone deleted a row from a restore of production, and its
prune deleted a backup of production. After a recovery on a moved store, the cluster disowned its own backups.

**Cause:** Branches and series followed the incarnation, which changes only with an accepted rollback. A copy of the catalog, the nodes and the store together
is consistent, so it accepts none, and reuses the versions of the original.

**Fix:** A [fork](../cluster-forks.md) changes the writer ID as a rollback does. It follows a start on a copy, or a progress at the location that no process of
this cluster has written.

**Test:** `storage/test_copied_clusters.py`, of which all but the test of a restart fail on the previous build, and
`random_histories_with_returns_to_snapshots_match_the_model`.

**Cost:** One listing of the location and one catalog write for each step of a feed, so about every 15 s for each table and location. Not timed. After a planned
move of the store, the earlier backups count as another cluster's.
