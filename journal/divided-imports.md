# Imports from buckets, on several machines

## Problem

`import` read only local files, in one process: 5 days for 2 billion references, and 9 with 200 KB blobs. Its chunks never spanned row groups, so a load gave segments of about 90,000 rows,
which compaction never merges: 20,000 segments instead of 8,000.

## Dividing the work

Users could already run one import for each subset of the files. That loses the check for repeated IDs, the common schema, the numbering of .npy rows and the completeness of an export.
These options were reasoned about. Only the last was built.

| Option | Verdict |
| --- | --- |
| Fetch workers read the input | Every format's decoder, and untrusted files, move into the servers, which also need the input's credentials |
| A planning command, then parts, then a finishing command | The check runs once, but there are three steps and a plan file that can disagree with the catalog |
| Processes claim files in the catalog | Balances uneven machines, but needs leases on claims, and a new protocol |
| **Every part checks the whole input, and writes a fixed share** | No new action, and every refusal precedes every write. The check is the serial fraction |

So the check had to be cheap. It hashed every byte, which for a bucket would make each machine download everything. An object is therefore identified by its URL, size and ETag, and
the check reads only footers and IDs. The URL is included because some servers give different objects one ETag, and equal identities would skip rows. The price: a moved object is a new file.

Downloading objects to `TMPDIR` would have left the readers unchanged, but each machine would need space for the whole input. Only the formats that are mapped into memory do that.

## Parts and resumption

Each part has a run of its own, so a repeat stops only its predecessor. My first plan let each part finish by itself, which deletes its records. A later run without `--part` would then have
written those rows again, and revived deleted ones. So records stay until one part finds all rows committed, and finishes the whole import.

The parts share one run of the whole import, whose ID holds their number. Another number is refused: its parts could not stop the old ones before they read the records.

The first division assigned files in the order of their paths, while the import's ID ignores paths. Two machines with swapped file names then selected the same file: one wrote it, the other skipped it,
both exited with 0, and no part wrote the second file. Files are now assigned in the order of the hashes that form the ID, so equal IDs imply equal divisions. Refusing a part with another order would
have needed a hash of the order in the catalog, and would have refused valid input.

The price is that one corrected file changes every share, so a repeat of only the failed part would omit rows. A part therefore refuses to resume the import of another set of files, unless
`--allow-changed-files` says that every part is repeated.

## Full segments

A job now reads up to a million rows of consecutive row groups, in chunks of 262,144 rows. A small input keeps shorter sequences, so that it still has 8 jobs. With stored blobs a full segment would be a
commit of 52 GB, which could not be repeated from memory, so those chunks stay small.

## Measurements

`python -m benchmarks.import_parts`, one run, with everything on 4 cores of a busy machine. With vectors, 1, 2, 4 and 8 parts took 56, 33, 24 and 32 s, and the first part read 1,270, 719, 444 and 306 MB.
So about 170 MB is read by every part, which bounds the gain on this input at 7.5 times. One part wrote 8 full segments. Several wrote 24, because a share of this size is a small input.

**By reference, the rate hardly grew:** 1,830 rows a second with one part, and 2,045 with two. A write checks 32 objects at a time, which at 20 ms explains the first figure. The second may be the limit of
MinIO and the Python proxy on those cores, but that is not confirmed. The runs with 4 and 8 parts were not finished.
