# Accepting a restored catalog deleted the only copies of its files

**Found by:** Two independent models that tested storage and the catalog.

**Symptom:** After a drain, the restore of an earlier catalog made the workers unlink 7 of its 50 files from every disk.

**Cause:** A worker deleted every file whose group the map did not give it, and took the restored map for a newer one. A
directory that had lost its identity file did the same.

**Fix:** The worker only reports such files. The controller releases one if it is an orphan, or if every member of its
group has reported an intact copy. Members repair from that worker, which stays marked meanwhile because tombstones do
not reach it. A group leaves the map only after a complete listing.

**Test:** `restored_placement_map_keeps_the_files_that_have_moved`, `disk_with_a_new_identity_keeps_the_only_copies`,
`retained_copy_outside_its_group_is_a_blocker_until_it_is_deleted`.

**Cost:** Moved files are unavailable until they are copied back. While a member is offline, a former member keeps its
copies and blocks erasures.

**Rejected:** Making the worker a joiner, by reasoning: a group has one slot for each member, so two workers with
different files would displace each other, and a full or drained one could not join.
