# A store that was remounted during a deletion kept erased rows

**Found by:** An independent model that tested erasures under faults.

**Symptom:** After an unmount of 2 ms, an erasure finished while up to 67 of its 300 photos remained.

**Cause:** A batch verified the mount before and after, deleted by path in between, and took a missing file for a deleted one.

**Fix:** A node opens the store's root and verifies the identity file through that descriptor. Deletions, writes and listings of files
then use only the descriptor. The last two had the same gap.

**Test:** `remount_during_a_deletion_leaves_no_file`.

**Cost:** A deletion syncs the directory once for every 256 files.
