# Small updates that cleared blobs filled the disk

**Found by** an independent model that tested the write path's fixes. No release had it.

**Symptom.** 600 one-row updates that cleared a blob grew a table of 54 MiB to 395 MiB on disk, and inserts were refused.

**Cause.** [A fix](small-update-needs-worker.md) cleared blobs with patches. Those could not be merged, because the result would hold other rows' handles,
which a concurrent copy could inherit after their blobs had moved. So each full patch list with a cleared blob rewrote its segment, and the retention kept every copy.

**Fix.** That fix is undone: such an update copies its rows.

**Tests.** `a_cleared_blob_among_many_updates_causes_no_rewrite`.

**Cost.** Clearing a blob needs a fetch worker.
