# A running node answered from a restored backup before it exited

**Found by:** An independent model that tested the catalog and its deployment.

**Symptom:** A backup that was restored with `--bump-revision` replaced etcd within the member TTL. About 30 reads returned a row
that had been taken down.

**Cause:** Each reply was checked only by its revision, and the guard ran only after a whole TTL without replies.

**Fix:** A replaced server needs a new connection. The client counts each endpoint's connections, and evaluates the guard at that
endpoint before it returns a reply or a watch event from a new one. It also evaluates it after a step of over 1,000 revisions, for
a gRPC proxy.

**Test:** `backup_with_a_raised_revision_answers_no_call_of_a_running_node`.

**Cost and alternatives:** Each new connection costs a read through etcd's log. A write that itself opens the connection can be
applied to the backup, and fails with `COMMIT_UNKNOWN`. Evaluating the guard after every failed attempt would slow each election,
and evaluating it at any endpoint would miss members that are restored one at a time.
