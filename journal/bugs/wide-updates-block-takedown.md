# Updates of many columns blocked a takedown and filled etcd

**Found by** an independent model that tested the write path's fixes. No release had it.

**Symptom.** With the only fetch worker paused, a `take_down` waited for the whole pause behind 32 one-row updates of 40 columns.
One-row updates of 100 columns exhausted a small etcd quota.

**Cause.** [A fix](small-update-needs-worker.md) had raised the limit of inline values from 2 to 48 KiB, and each column takes about 220 bytes.
A group's log entry then exceeded 64 KiB, so the commit queue itself uploaded a file.

**Fix.** The limit is 2 KiB again. Closing a group by its size would have freed the takedown, but not etcd.

**Tests.** `an_update_of_many_short_columns_adds_few_bytes_to_the_catalog`.

**Cost.** An update of about 10 or more columns needs a fetch worker. It waits outside the queue.
