# An erased blob reached a disk after its erasure had finished

**Found by:** An independent model that checked histories under network faults.

**Symptom:** Nine seconds after `finished`, TCP delivered a write from before a partition.

**Cause:** The worker's marker was removed because the file was not on its disk yet. A partial file was in no listing
either.

**Fix:** A reconciliation carries the open uploads, and the worker refuses files of closed ones. A partial file is
registered under the same lock before its first byte, so it is either refused or listed, and a tombstone unlinks it. A
cache fill asks the bucket again after it has registered.

**Test:** `reconciled_worker_refuses_the_files_of_a_closed_upload`,
`partial_file_is_listed_and_is_deleted_without_its_writer`.

**Cost:** One more HEAD request for each cached pack.
