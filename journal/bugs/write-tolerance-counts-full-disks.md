# The write tolerances counted full disks

**Found by:** An independent model that tested replicas.

**Symptom:** With both workers of one of three zones full, the tolerances were 3 workers and 1 zone, instead of 1 and 0.

**Cause:** They counted each disk that passed its probe, which a full one does.

**Fix:** A worker reports whether it has the cause `disk_full`, from the same function, and then does not count.

**Test:** `test_write_tolerances_exclude_full_disks`.

**Cost:** None. A worker of 0.3.0 still counts.
