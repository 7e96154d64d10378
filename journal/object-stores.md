# Directory and S3 stores

These choices were reasoned from `object_store`'s source and tested for correctness, against MinIO
for S3. None was timed.

## Credentials

Given no keys, `object_store` falls back to web identity, a container endpoint and finally the
instance metadata address, even with a custom endpoint. A mistyped variable would make a node
contact an address that nobody configured. So a node refuses to start without static keys, unless
`allow_instance_credentials` is set. No test sets it, so that path is untested.

## Directory writes bypass the library

`LocalFileSystem` writes a staging file and renames it, and its listing hides staging files. After
a crash, a deleted photo's bytes could stay in one forever. Our names are never reused and nothing
references a file before its commit, so we write under the final name and fsync the file and the
directory. A partial file is then an ordinary orphan. Reads, listing and deletion use the library.

## Store identity

The cluster ID alone does not catch two nodes of a new cluster that start at the same time with
different stores: each would stamp its own. So a store also gets a random ID, and the catalog
records the first one. Comparing paths instead would refuse one directory at two mount points.

## Cache

The cache holds whole packs, so that hits are served like replicas, and it shares the replicas' disk
code and tombstones. With plain LRU, a working set larger than the cache would download 64 MiB for
each 64 KiB miss. So a miss is served by a ranged read, one download runs at a time, and a pack that
was used in the last minute is never evicted.
