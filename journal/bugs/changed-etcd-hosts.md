# Running hosts did not restart their member after the etcd hosts changed

**Found by:** An independent model that tested the catalog and its deployment.

**Symptom:** After growing from three members to five, or giving one up, a member whose process died never rejoined.

**Cause:** The hosts file was read once, and only its hosts were asked for hashes and reports.

**Fix:** The supervisor rereads the file four times a second. It adopts a valid list that includes itself once two consecutive
reads agree, so that a partly written file is not used.

**Test:** `running_hosts_restart_their_members_after_the_hosts_file_changes`.
