# A pack that was restored by a rename stayed unreadable

**Found by:** An independent model that tested the storage fixes.

**Symptom:** Reads failed with `DATA_CORRUPTED` while the state was healthy.

**Cause:** Workers kept a descriptor of the damaged inode for up to 300 s.

**Fix:** A report of damage closes the descriptor.

**Test:** `test_pack_that_is_restored_by_a_rename_is_readable`.

**Cost:** A damaged pack is opened again after each report. One read on each worker may still fail after the rename.
