# A running node wrote to an outdated copy of its store

**Found by:** An independent model that tested the storage fixes.

**Symptom:** An unmount exposed the directory from which the store had been moved. The node acknowledged a table and finished an
erasure there, and its next start refused the real store.

**Cause:** The check of the mount compared only the identity file, and a new generation was added to whichever copy was visible.
The evidence of the catalog's history was written without that check.

**Fix:** The check also requires the highest generation that the process has listed or, before it adds one, read from the catalog.
It precedes writes of the evidence too. A generation is created through a descriptor of the checked directory.
A complete copy passes that, so the identity file must also keep its ctime, or else its inode and birth time. A copy changes both,
whereas `chown` changes only the first, and the remount of a network file system at most the second.

**Test:** `test_running_node_refuses_an_outdated_copy_of_its_store`, `test_running_node_refuses_a_complete_copy`.

**Cost:** Two listings of a directory with about one entry for each write and each batch of deletions.
A store that is replaced by a copy needs a restart of its nodes.

**Limit:** A snapshot of the volume passes if it has the last generation that the node has seen.

**Wrong guess:** The gap between the check and a write by path seemed too short to matter, but
`unmounted_store_takes_no_file_and_confirms_no_deletion` found an entry in the bare mount point once.
