# An index file gave an erased vector

**Found by** an independent model that tested the photo archive's work.

**How it showed.** After 256 searches by `vector_ids` and the erasure of one of those rows, an index file and the remaining rows gave
that row's vector exactly.

**Cause.** The file had the mean of the sampled queries, and synthetic queries whose span showed which live rows were the others.
The wrong guess was that sums of many queries cannot be undone.

| Option | Verdict |
| --- | --- |
| Add noise to the mean and the samples | The axes and the row order depend on the queries too, and no bound on what they reveal was at hand |
| Refit or delete the fitted files at each erasure | Steady erasures would refit without end, and a query on another table would be missed |
| Store nothing that depends on queries (chosen) | It needs no step of the erasure |

**Fix.** Queries whose mean resembles the rows' are ignored, and structures that are fitted to other queries stay in memory. Local files
have format 4. A node deletes index files of other formats when it starts, and confirms no deletion until that has succeeded.

**Tests.** `index_files_do_not_depend_on_queries` compares the files of a queried and an idle node byte for byte.
`index_file_of_format_3_is_deleted_at_the_start` covers older files.

**Cost.** Under text queries, a restarted node fits its segments again.

The aggregates in memory are [a separate bug](erased-vector-in-query-profile.md).
