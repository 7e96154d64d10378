# Directory and S3 stores

These choices were reasoned from `object_store`'s source and tested for correctness, against MinIO
for S3. Only the cache's downloads were timed.

## Credentials

Given no keys, `object_store` falls back to web identity, a container endpoint and finally the
instance metadata address, even with a custom endpoint. A mistyped variable would make a node
contact an address that nobody configured. So a node at first refused to start without static keys, unless
`allow_instance_credentials` was set. No test sets it, so that path is untested.

That also refused a container whose platform had set role variables, and `import` has no such option at all. Those variables are as explicit
as keys, so each complete set now counts. Only complete sets do, in the library's own conditions: `AWS_ROLE_ARN` alone, or a container URI
without its token file, would fall through to the metadata address. The web identity needs HTTPS and the ECS role a fixed address, so only the
full URI is tested, against a mock on loopback.

## Directory writes bypass the library

`LocalFileSystem` writes a staging file and renames it, and its listing hides staging files. After
a crash, a deleted photo's bytes could stay in one forever. Our names are never reused and nothing
references a file before its commit, so we write under the final name and fsync the file and the
directory. A partial file is then an ordinary orphan. Reads, listing and deletion use the library.

## Store identity

The cluster ID alone does not catch two nodes of a new cluster that start at the same time with
different stores: each would stamp its own. So a store also gets a random ID, and the catalog
records the first one. Comparing paths instead would refuse one directory at two mount points.

## Overwritten objects

`pinrank-history` is overwritten at each checkpoint. In a versioned bucket an audit counted 55 versions after 40 s of writes, or a million in about ten days.
Of the other writes, only `pinrank-known-disks` reuses its key. Generations and probes have new names and are deleted with their versions.

| Option | Result, by reasoning |
| --- | --- |
| A new name for each checkpoint, like generations | Rejected: a new stored format, and nodes of 0.2.0 read the fixed key |
| Delete the version ID of this node's previous `PUT` | Rejected: it leaks at each restart and repeated request, and leaves what 0.2.0 wrote |
| Only the controller's hourly sweep | Rejected: 5,000 versions in between |
| List and delete within the write | Rejected: the first checkpoint after an upgrade would wait for a million deletions |
| **A write that gets a version ID starts a background deletion of all noncurrent versions** | Chosen. At most one runs in a process, 2 s apart, a page at a time. The controller's sweep starts it too, for suspended versioning |

A version is deleted only if a listing showed a newer one, so concurrent coordinators cannot delete the latest. An unversioned bucket gets no more requests.

## Cache

The cache holds whole packs, so that hits are served like replicas, and it shares the replicas' disk
code and tombstones. With plain LRU, a working set larger than the cache would download 64 MiB for
each 64 KiB miss. So a miss is served by a ranged read, few downloads run at a time, and a pack that
was used in the last minute is never evicted.

One download at a time got too small a share of a store that was busy with ranged reads. Consecutive searches from an
empty cache (`s3-cache --rows 10000 --queries 5`), in three alternating runs:

| Downloads | First search, GB/s | Its first row, ms | Second search | Third search |
| --- | --- | --- | --- | --- |
| 1 | 0.21, 0.26, 0.24 | 234, 197, 142 | 0.37, 0.88, 0.58 | 0.70, 1.81, 1.75 |
| **4** | 0.27, 0.31, 0.28 | 376, 501, 286 | 3.42, 3.86, 4.66 | 3.59, 2.73, 5.29 |

The cache is warm after one search, whose first row takes twice as long.
