# Rebuilding a file without an intact copy

## Problem

Repair copied whole files. If each replica of a pack was damaged in a different blob, every blob was readable, but
the pack stayed damaged for good. A pack has no index: its blobs' checksums are in the segments that reference it.

## Options

These were reasoned about, not measured.

| Option | Verdict |
| --- | --- |
| Block checksums in each file | A format change, which does not help stored files or two damaged blobs in one block |
| Rewrite the pack by compaction | Tagged and leased versions keep the damaged pack |
| Majority of each byte | First step. It needs no metadata and covers segments too, but needs three copies |
| Blob handles from the controller | Second step. Complete for referenced blobs, but the controller loads each referencing segment |
| Try each version of each differing range against the file's CRC | Last step, for the header, deleted blobs and segments. Limited to 1,024 combinations, because each matches by chance with probability 2^-32 |

A result replaces a copy only if it has the file's checksum. A failed attempt is repeated after a minute, not in
every round. A worker holds all copies of one file in memory meanwhile.

`read_blobs` had the same fault: it reads adjacent blobs as one extent, which failed if each replica had one damaged
blob in it, and so did a compaction. It now falls back to single blobs.

## Repair of small files

Refilling an emptied worker with 2.3 GB in about 2,000 files took 120 s on virtual machines under load: 19 MB/s against
a limit of 48 MiB/s, because files were copied one at a time. Up to 16 are now copied together, within 64 MiB.
