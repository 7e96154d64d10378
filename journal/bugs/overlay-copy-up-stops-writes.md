# `chmod -R` stops writes to a store in the lower layer of an overlay mount

**Found by:** An independent model that tested storage.

**Symptom:** A store was part of a container's image. After a `chmod -R` under a running node, writes were `UNAVAILABLE` until a restart.
Nothing was lost. 0.1.0 is not affected.

**Cause:** OverlayFS copies `pinrank-store.json` to the upper layer, which changes its ctime and birth time. The node takes it for
[a copy of the store](copied-store-accepted.md).

**Fix:** A running node also accepts the store while its directory `files` has the same inode number and birth time, which no copy has.
It creates a temporary file there at its start, so that OverlayFS has already copied that directory.

**Test:** `test_running_node_accepts_a_copy_up_of_the_identity_file`, which copies the file itself. The original reproduction, on a real
overlay mount, passes too.

**Cost:** One `open` and one `stat` in each check of the mount.

**Rejected:** Ignoring the birth time, which would accept a copy that reuses the inode number. Removing the comparison, because writes to
a copy are lost.
