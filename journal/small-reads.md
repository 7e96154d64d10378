# Small reads

## Thumbnails

A top 10 with 8 KiB blobs took 5.8 ms against 1.85 ms without them. Beside one fetch, it granted a lease, confirmed
it and released it: two catalog writes, three catalog reads and two more calls.

| Option | Verdict |
| --- | --- |
| The coordinator returns the blobs, under its pin | Not built. It would send a message for each blob, and at 2,640 searches a second carry 210 MB/s twice |
| The coordinator keeps its pin for some seconds | Not built. It holds back all later versions, and is unnecessary |
| **No lease: fetch everything before the first row, and else start again** | The rows are from one snapshot and the blobs have checksums, so collection can only make a blob missing |

## Blob URLs

Each HTTP search with URLs left a lease for 5 minutes, and each grant compared the range of all leases on its version.
A grant now compares one of them, and complete results of the latest version share a lease.

A lease for each token and version would have kept revocation as it was. But with 400 editors and 5 commits a second,
nearly every search has a new pair. So the lease belongs to the server, and a URL names its token, whose revocation
is read with the lease. A lease's ID lets anyone renew or release it, so the URL masks it. The leases now number
coordinators times commits in 5.5 minutes, whatever the search rate. A result with further pages still takes its own.

## Lookups and scans

A lookup found its rows' positions, took their IDs in a second round trip, and joined both in a SipHash table.
It now uses the lookup of takedowns, which returns IDs with positions. A scan hashed each row's segment twice, and
reordered replies that were already in order. Both now work on runs of one segment.

## Small blobs

Handles were MessagePack maps, and their encoding was about a tenth of a profile of 1 KiB blobs. They are now 48 bytes.

## Results

docs/benchmarks.md has the current figures. Builds alternated twice on a saturated machine, and they also differ in
unrelated commits:

| | Before | After |
| --- | --- | --- |
| Top 10 with thumbnails, over narrow columns | 3.5, 4.6 | 1.37, 1.36 |
| Leases after 12,000 HTTP searches | 12,000 | 4, 8 |
| `get`, ms | 472, 449 | 247, 395 |
| Scan, ms | 1,196, 1,050 | 1,166, 1,491 |
| 1 KiB blobs, CPU s/GB | 6.91, 6.84 | 6.04, 6.37 |
| 8 KiB blobs, CPU s/GB | 1.80, 1.77 | 1.73, 1.99 |

**The scan gained nothing measurable.** It was 2.7 times its peer in one earlier run and is 3.4 times on another machine, so a loss is
not excluded. It still sends a position for each row, gathers row by row, and moves one block of 1 MiB at a time through the
coordinator. Ranges of positions, sent as slices in larger blocks, are the next thing to try. The profile of small blobs is flat:
each has a signature made and checked, a `pread`, a checksum and a queue entry, and no function exceeds 6%.
