# A full cache and a read-only mount were reported as failures

**Found by:** An independent model that tested the storage fixes.

**Symptom:** A full cache disk was `disk_failed`. A search node with a read-only mount of the store made the state `failing`.

**Cause:** The probes required writes that those nodes do not need.

**Fix:** A cache's probe ignores a lack of space. A node without the coordinator role probes a directory store by writing only after
one of its writes has failed.

**Test:** `unwritable_directory_fails_a_workers_probe_only_after_a_failed_write`, and `test_full_cache_disk_has_not_failed`, in
which `strace` injects `ENOSPC`.

**Cost:** A worker's unwritable mount is reported only after its first failed write.
