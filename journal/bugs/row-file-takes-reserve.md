# The row file of a list column took the disk's reserve

**Found by** an independent model that tested search nodes.

**How it showed.** Free space fell to 0 every 2 s, and small upserts to another table got `OVERLOADED`.

**Cause.** The space was checked once, for the rows' size in memory. Arrow's row format takes about ten times as much for a `list<int8>`.

**Fix.** Each write to a row or index file checks the space.

**Test.** `write_fails_once_the_available_space_is_used`.

**Cost.** One `statvfs` for each MiB. A file that does not fit is still attempted again every 2 s.
