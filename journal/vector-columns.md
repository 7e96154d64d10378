# Several vector columns, and dropped columns

## Problem

In a trial as a new user, a move from a 512-d to a 768-d model needed a new table. It copied 969 MB of images for 5,000 photos, the new table had no takedowns, and a photo that was
erased from the old one stayed in the copy. Thumbnails could not be added either.

The options were reasoned about from the code. Only the chosen ones were built.

## Storing a merged vector

| Option | Verdict |
| --- | --- |
| A patch, as for narrow columns | Scan codes are built from a segment's vectors, so each patch would need an index of its own |
| A file for each segment and column | The least I/O, but a new kind of file for replication, repair, garbage collection, erasure, reconstruction and backups |
| **Copy the row, with its blob handles** | Chosen. An update of the vector already did that, so every one of those covers it. It rewrites the other vectors and the narrow columns, but no image |

A merge of blobs stages its input as an upsert does, and commits that segment with no live row. Compaction then records the blobs that no row took, so an erasure finds them with no new mechanism.

## Rows without the vector

| Option | Verdict |
| --- | --- |
| Skip them | Silently short |
| Refuse until the column is full | One new row without the vector would stop every search, and the new model could not be tried on a part |
| **Refuse if a live row that matches the filter lacks it** | Chosen. A node intersects the null mask with the live rows once for each version, and with the filter only if some remain. A full column costs one test of an empty list |

A missing vector has a placeholder in the index, so `pinrank-index` is unchanged, and all indexes of a segment accept the same masks. Filter codes are in scan order, so each vector column has its own.

The default column is never null. `set_default_vector_column` is a write that selects the rows without the vector and fails unless there are none, so the ordinary rebase makes it atomic against concurrent writes.

## Dropping a column

Segments and patches name columns by index. Renumbering would rewrite all of them in one commit, so a dropped column keeps its index and gets the type `Null`. A blob column keeps its handles
until compaction, because an erasure finds the blobs by them.

## What a review found

The first version passed its own tests, the model-based one included. These came from reading and testing the code that compares versions, or that converts input.

| Fault | Cause | Fix |
| --- | --- | --- |
| A restore of a version after a drop was missing from the feed, so a copy kept the old values | A drop leaves no trace in the segments, and only the restore of a version before it updated every row | Either direction does |
| After a drop, a conditional write conflicted only once its row was compacted | Unmoved rows are not compared | A drop conflicts with every conditional write |
| A conditional write from after a drop conflicted with a compaction | The digest of a row included the handles of dropped blobs, which compaction clears | It skips dropped columns |
| A JSON merge could not set a reference column | It expected base64, and had no reference grant | Text, and one constructor of the writer for actions and streams |

## Measurements

See [the table](../docs/benchmarks.md#changing-the-model). Adding or dropping a column takes the same time at both sizes. The merges took 16 times as long for 10 times the rows, on a machine too busy to tell
whether that is more than noise. Their CPU time includes the scan structures of both columns for each copy, which is the price of copying rows.

A table with one column should pay nothing. In `perf record` of the benchmark's `--baseline` at 200,000 rows (debug build), the functions that select the column and check for missing vectors
had 25 of 35,620 samples. That omits inlined code, and no release builds from before and after were compared.
