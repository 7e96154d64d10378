# A batch on an older version reloads segments

An independent model's test has one search node with 245 MB for segments, and a table of 1.3 million rows in five segments, which a purge replaces. A batch then searches the earlier version five times a second. The test allows 12 loads in 25 s,
because 0.2.0 had 4. This release has 125 to 131.

**Wrong guess:** that the eviction is at fault, by cycling through all five segments, or by using the estimate instead of the real size. `status` showed otherwise:

| | |
| --- | --- |
| A loaded segment, with its rows in a file | 28.8 MB |
| Both versions | 288 MB |
| Segments that stay loaded | 8 of 10, which is all that fit |
| The latest version's searches meanwhile | 5 ms at the median, none failed |

So each request must load two segments, from the node's own files. Only a smaller segment or a broken memory limit can change that. Flat indexes for the older version would take about 24 MB each, by estimate, and 262 MB in all.
The known issue stays, with an [expected failure](../python/tests/known_issues/test_old_version_reloads.py), and [the sizing](../docs/operations/sizing.md#search-memory) asks for twice the memory for such batches.
