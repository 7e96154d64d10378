# The copies on an unreadable disk were counted

**Found by:** An independent model that tested the storage fixes.

**Symptom:** `status --wait-replicated` succeeded while a worker's file system failed every read and write. After the one permitted
loss, four of six tables were unreadable.

**Cause:** Listings succeed from the kernel's caches, and a disk that failed its write probe was assumed to be only read-only.

**Fix:** While the write probe fails, each reconciliation and confirmation reads one block past the page cache. It fails if none of
up to four files is readable.

**Test:** `test_copies_on_a_failed_disk_count_only_while_they_are_readable`.

**Cost:** None on a working disk. The copies still count until the next write probe, at most 5 s later.
