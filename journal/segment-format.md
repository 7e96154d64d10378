# Segments, packs and ingest

Nothing in this entry has been timed. The options were compared by reasoning; the file counts and the
release of messages are checked by tests (`cargo test -p pinrank-table --lib -- segment:: ingest::`).

## The vector column

A search node loads whole segments, and about three quarters of their bytes are vectors.

| Option | Cost at 128 dimensions |
| --- | --- |
| Parquet list of floats | 128 repetition and definition levels to encode and decode for each row |
| Fixed-length bytes through the Arrow reader | No levels, but the reader allocates the buffer, so alignment and huge pages need a second copy |
| **Fixed-length bytes, pages copied directly** | One copy into an aligned `f32` buffer with `MADV_HUGEPAGE` |

Other Parquet readers therefore see a segment's vectors as bytes. Segments are not an exchange format
anyway: they hold blob handles and deleted rows.

## What a pack list holds

An update copies handles into a new segment, and a handle lacks its pack's length and checksum.

- Derive the list from the handles alone, and make packs verify themselves. The updater reads nothing
  more, but storage needs a second kind of file, and purging and balancing lose the pack's length.
- Widen the handle from 32 to 40 bytes. That costs 16 GB in each search group at 2 billion rows.
- **Keep complete file references, and let the writer read its source segments' lists.** They are
  immutable and small: about 15 KB for a full segment of 64 KiB blobs.

A segment of up to 128 KiB holds its list in its footer, so a takedown writes one file instead of two.
A larger segment writes both files concurrently.

## Ingest memory

A stream collects one chunk while three upload. With 64 MiB packs that is 256 MiB; with the chosen
32 MiB it is 128 MiB, plus a pack's own size while it is assembled. The price is twice as many packs.
A blob is copied once, from the received message into its pack.

The columns of a decoded IPC message share one allocation. Keeping its ID column until the segment is
written would keep its blobs too: 16 GiB for a full segment. So the other columns are copied.

The segment being collected adds up to 192 MiB, and about half of the next may accumulate while it is
written. A stream of several full segments can therefore hold about 450 MiB. Smaller segments would
lower that, but compaction would then rewrite every bulk load.
