# Unread downloads took the memory of small searches

**Found by** an independent model that tested the interfaces. Beside 850 stalled downloads of 2 MB, a top 100 got `OVERLOADED`.

**Cause.** Any reply of up to 4 MiB counted as a small read that finishes at once.

**Fix.** Every reply with a blob is a bulk read, over HTTP and Flight, and cannot use the headroom.

**Test.** `test_unread_downloads_leave_memory_for_small_searches`.
