# The results of actions were outside the pool

**Found by** reading, after three kinds of page had each exceeded `--request-memory`.

**Cause.** Only reads reserved their replies. `list_versions` and `list_takedowns` with `ids` also built lists of any size.

**Fix.** The dispatch of actions reserves each result over 64 KiB until it is sent. Without the memory it refuses the call, unless that has changed something or is the status.
A list of over 2,048 versions waits for its memory first, and `list_takedowns` looks its IDs up 65,536 at a time.

**Tests.** `test_unread_result_of_an_action_is_reserved`. `test_every_action_and_field_is_covered` fails for a new action or read field that has neither a case nor a stated bound.
The cases run with long IDs, long reasons and wide nulls, eight at a time, and check the size of each message and the coordinator's peak. They do not measure maintenance tasks,
nor lists of catalog records, which have no pages. The wait of `list_versions` has no test.

**Cost.** An unread result is not evicted. It holds its token's memory until its connection ends.
