# A one-file export failed on a mount without hard links

**Found.** An independent model that tested the fixes of the import exported to an rclone mount, and got an I/O error
after the last row. No release had this bug.

**Cause.** The only fallback from `RENAME_NOREPLACE` was a hard link.

**Fix.** If the link fails, the export creates the destination exclusively, and renames its file over it.

**Cost.** On such a mount, a crash between the two steps leaves an empty file.

**Test.** `rename_over_a_placeholder_replaces_no_file_and_leaves_no_placeholder` covers the fallback. The tests mount no
FUSE file system; the original case was repeated once on an rclone mount, and passed.
