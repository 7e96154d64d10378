# A second host deleted a running etcd member's data

**Found by:** An independent model that tested the operator's tools.

**Symptom:** A host was started with the directory of another, running one. That member continued on unlinked files, and all
endpoints were healthy.

**Cause:** The supervisor renamed and deleted `member` without a lock. etcd's own file locks do not prevent that.

**Fix:** The supervisor locks etcd's directory for its life, and a start exits with 2 if it is locked.

**Test:** `the_etcd_directory_of_a_running_host_is_refused`.
