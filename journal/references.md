# Images by reference

## Problem

The archive's 400 TB of images already lie in its own bucket. Copying them into packs would store them two or three more times. A
row must instead name its object, and a read must still give exactly the committed bytes, in the same stream, or an error.

## Where the URI is

| Option | Result |
| --- | --- |
| A text column in the segment | Rejected: segments are in the search nodes' memory, and 2 billion records of 150 bytes are 300 GB. Plans and signatures would need handles of varying length |
| A record in a pack, and an ordinary 32-byte handle | Chosen. Replication, repair, compaction, purge and erasure apply unchanged |

The handle's length must be the object's, because the assembler budgets with it. So the offset field holds a flag, the record's
length (11 bits) and its offset (20 bits). A pack of records is thus at most 1 MiB, which is wanted anyway: the pack's workers serve
all its objects, and 32 MiB of records would put 40 GB of images on three workers.

## What a commit reads

My first plan read every object at commit, to put its CRC-32C into the handle and leave the client unchanged. That transfers the whole
archive through the coordinators. Now a commit sends one `HEAD`, and a worker compares the ETag and size of the reply to its `GET`. It
verifies the bytes, computes the checksum, and sends it before the object, so the client verifies the transfer.

A file has no ETag. Size and modification time survive `cp -p`, and the inode and change time differ between the workers' mounts or
copies. So a file is hashed at commit and at each cache miss.

In a versioned bucket the read names the version, so an overwrite or a delete does not affect committed rows.

## Verifying a download

I had assumed that a reply with the right ETag has the right bytes. An audit flipped one bit in a reply, and the worker computed its
checksum from the damaged bytes, served them and cached them.

| Option | Result |
| --- | --- |
| Hash every object at commit | Transfers the archive through the coordinators, and does nothing for existing records |
| Request `x-amz-checksum-*` | Only objects that were uploaded with one have it |
| Require the MD5 to equal the ETag | Makes multipart and encrypted objects unreadable |
| Always download twice | Doubles the traffic, and accepts damage that repeats |
| **The ETag where it is an MD5, else two equal downloads** (chosen) | No change of the record, so existing references are covered. MD5 costs a core for each 0.77 GB/s of cache misses (`openssl speed`, on a busy machine) |

A multipart ETag is the MD5 of the parts' MD5s. Guessing the part size could confirm an object but never refute it, so the worker asks
for each part's length with `HEAD ?partNumber`. The ETag of an encrypted object only looks like an MD5, so after a mismatch one more
`HEAD` reads the encryption headers. This was tested on MinIO, with plain, versioned and SSE-KMS buckets; the rules for Amazon's default
encryption and directory buckets have not run against Amazon S3. Two equal downloads later
[proved too weak](bugs/repeated-download-damage.md), so an object that the server cannot verify is hashed at its commit after all.

## When an ETag is trusted

The check listed what made an ETag suspect: a value of `x-amz-server-side-encryption`, or the class `EXPRESS_ONEZONE`. An SSE-C reply has
neither, only `x-amz-server-side-encryption-customer-algorithm`, so its record got no hash. One more entry would have left the next header
open. A commit now trusts an ETag only if every header of that family, and the storage class, are on a list. Anything else costs two downloads.
Listing the servers too was rejected: it would make every archive on Ceph or R2 download all its objects twice, and a wrong ETag there is an
error on reads, not a wrong byte.

My first version used that list on reads as well. There, distrust is the unsafe direction: after an object moved to an unlisted class, a mismatch
with its true MD5 would have counted as inconclusive, and two equal damaged downloads would have been served. A read therefore ignores the class,
except for directory buckets.

## What no reader can know

If the server has no hash, the replies are the only evidence of an object. A path that flips the same bit in every reply from the commit on gives exactly the
replies of an intact path to an object with that bit flipped, so no algorithm can accept one and refuse the other. Ranged or more downloads
only change which faults repeat. Refusing such objects would refuse every SSE-KMS archive that was uploaded without checksums. The evidence must come from the writer, as
an S3 checksum or as the `blake3` of a written record, and both are verified. The manual states the rest as an assumption.

## Archived objects

`HEAD` succeeds for an object in Glacier, and `GET` is 403 `InvalidObjectState`. So it committed, and each read blamed the credentials. Refusing by the
storage class alone would also refuse a restored copy, which the import of an export needs, and any server that serves that class directly. So
a class or an `x-amz-archive-status` that suggests an archive makes the commit start one `GET`, and the server decides. This has run only against a
proxy that answers as Amazon's API reference describes.

## The cache

A copy is named after its record's pack and offset. Keying by URI would share copies between rows and keep them through a
compaction, but erasure would then need the URIs of rows that no longer exist. With the pack as the key, the pack's tombstone is all
it needs. The price is that a purge drops the copies of up to 2,048 neighbours. The cache starts empty, which avoids an index on disk
and any question about old disks.

A copy starts with its own checksum, so an intact copy of another object of the same size used to pass. The index in memory now holds
the checksum too.

## Prefixes

Each node enforces its own `--reference-prefix`, at commit and at each cache miss. A path with an empty, `.` or `..` segment is refused
instead of normalized, so a text comparison decides what it is under. `cap-std` confines symlinks at each open. A directory that
overlaps the node's own is refused at start. For S3 only the store's own keys are refused, because keeping the store in the archive's
bucket is natural.

That comparison missed a store at `s3://archive/Köln`, because `object_store` percent-encodes a prefix that is passed as text, and
it covered only `files/`. A new store uses the literal prefix, which is also what a bucket policy names. A node looks for
`pinrank-store.json` under the encoded prefix first, so an existing store opens in place. The guard covers both spellings.

## Export

An export holds the records, and its import checks each against the object. Exporting bytes by default would turn a backup of
megabytes into one of terabytes; `--copy-objects` does that on request.

## Throttling

The S3 client gave up after 5 retries, which its backoff reaches in a few seconds. Only its 40 s timeout ends the retries now. Every
store error used to be `UNAVAILABLE`; a missing object and refused credentials are no longer retryable. A read whose file was
collected still reports its lost lease, because the assembler checks the lease after any error.

## Measurements

One run on a busy machine, with MinIO and three nodes on loopback and two replicas. Nothing was measured on Amazon S3 or on a cluster.

| Work | Result |
| --- | --- |
| Import of 400,000 references | 51 s |
| `get` of 2,000 objects of 200 kB, five times | 0.28 GB/s cold, rising to 0.95 as both workers of each object cached it |
| Erasure of one of those rows | 3 s |
