# Repeated damage of an encrypted object was served

**Found.** The model that built the verification reasoned that two equal downloads prove little. A proxy that flips the
same bit in each reply of MinIO then reproduced it.

**Cause.** The ETag of such an object is no MD5, and nothing else was compared.

**Fix.** The worker asks for the object's `x-amz-checksum-*` header, and verifies CRC32, CRC32C, CRC64NVME, SHA-1 or
SHA-256. That also saves the second download. It has run against MinIO only.

An object without such a checksum is downloaded at its commit until two downloads are equal, and the record gets their BLAKE3 hash.
Reads verify that hash. The commit's `HEAD` reply shows which objects need this, so the others are still not downloaded.

**Tests.** `test_repeated_damage_of_an_encrypted_object_is_detected`, `test_damaged_download_of_a_commit_is_not_recorded`,
`test_written_record_keeps_or_gains_its_hash`.

**Cost.** One more `HEAD` request for each download with a checksum. The commit of an object without one transfers it twice, and each
cache miss once instead of twice. The commit of an unencrypted multipart object sends one `HEAD` for each part.

**Limit.** Damage that already repeats in the first downloads cannot be detected: the server has no hash, so those replies are the only
evidence of the bytes. That covers a commit, `import --blob-from`, and records of earlier releases until their rows are written again.

**Wrong guess.** A hash from the commit was first rejected because it comes through the same path. But a record is read for years, and
the hash detects every fault that begins after its commit.
