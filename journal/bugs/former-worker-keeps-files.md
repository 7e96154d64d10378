# A node that lost the fetch role kept erased bytes

**Found by:** An independent model that tested storage.

**Symptom:** An erasure waited for an "offline" node that was running. After a drain and a restart it finished, with the
pack on that disk.

**Cause:** Without the role, nothing opened `files/`, and a drain recorded the running node as destroyed.

**Fix:** Such a node refuses to start while it has replicas, and deletes an S3 cache. Its marker is removed once it
answers. A drain never discards an online node.

**Test:** `fetch_role_can_be_removed_only_from_an_empty_disk`.

**Cost:** A worker must be drained before its role is removed.
