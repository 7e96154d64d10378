# The IDs and dictionaries of uploads were outside every memory budget

**Found by** a model that read the write path; another reproduced it.

**How it showed.** Eight merges of 30 million rows took a node above 4,500 MiB; one took 875 MiB. Forty open upserts of
one row, each with a compressed dictionary of 200 MB, took it to 4,256 MiB, where its allocations failed.

**Cause.** The upload budget counts rows until they are written, and the message budgets count a message until the next
is read. But an upload keeps its IDs until its commit, and its dictionaries until its end.

**Fix.** Each has a quota on the node. Rows count as 64 bytes, and may take a quarter of the process's memory.
Dictionaries may take 2 GiB, the size of the largest message. An upload that would exceed a quota gets `OVERLOADED`.
It cannot wait: no upload can free these early, so two that waited could deadlock.

**Rejected.** A fixed limit of rows would refuse writes that a large node can commit. `INVALID_ARGUMENT` for an upload
that exceeds the quota of rows alone would be a final refusal, although a larger node may have committed an earlier attempt.

**Tests.** `test_upload_whose_ids_exceed_the_memory_of_the_node_is_refused`, `test_open_uploads_share_a_limit_of_dictionary_bytes`
and `test_dictionaries_above_the_limit_of_one_upload_are_refused`.

**Cost.** The open uploads of a node have at most 4 million rows for each GiB of its memory.

**Not covered.** The quota applies on the node that receives the rows. A table's coordinator does not count the IDs that
other nodes forward to it. That follows from reading the code.
