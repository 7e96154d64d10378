# Hashes in etcd's files confirmed a guess of erased values

**Found by** a model that reviewed the project's known limits.

**Symptom.** Equal writes gave equal bytes in the catalog of any cluster.

**Cause.** Request records and fence keys held an unkeyed fingerprint. While fixing that I found that log entries hold the CRC-32C of each file, which confirms a guess too.

**Fix.** Fingerprints are keyed with the cluster's secret, and segments, packs and patch files have a random salt. Fences of an earlier release or secret are
listed once by each node and then read, not compared, because etcd logs compared keys. A key that an erasure destroys was rejected: repeats must be
recognized for an hour after it, so it would need a second key file with its own rotation, on the path of every takedown.

**Tests.** `a_request_record_does_not_confirm_a_guess_of_its_values`, `the_checksum_of_a_file_does_not_confirm_a_guess_of_its_values`,
`records_and_fences_with_unkeyed_fingerprints_hold`, `no_earlier_write_commits_after_the_secret_is_replaced`.

**Cost and limits.** Request records have format 4, and packs and patch files format 2. A repeat across a replacement of the secret gets `COMMIT_UNKNOWN`.
Whoever has both etcd's files and the secret can still confirm a guess.

**Later.** A key with its own rotation was adopted, and the secret keys no new record: [request-ids.md](../request-ids.md).
