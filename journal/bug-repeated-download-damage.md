# Repeated damage of an encrypted object was served

**Found.** The model that built the verification reasoned that two equal downloads prove little. A proxy that flips the
same bit in each reply of MinIO then reproduced it.

**Cause.** The ETag of such an object is no MD5, and nothing else was compared.

**Fix.** The worker asks for the object's `x-amz-checksum-*` header, and verifies CRC32, CRC32C, CRC64NVME, SHA-1 or
SHA-256. That also saves the second download. It has run against MinIO only.

**Tests.** `test_repeated_damage_of_an_encrypted_object_is_detected`.

**Open.** An object with no checksum of all its bytes still gets two downloads, and that case of the test is expected to
fail. A hash taken at the commit would come through the same faulty path, and would transfer the whole archive.
Checksums of parts are not used. **Cost.** One more `HEAD` request for each such download.
