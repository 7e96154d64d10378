# A search node's memory gave an erased vector

**Found by** the model that fixed [the same leak in index files](erased-vector-in-index-file.md).

**How it showed.** The mean of a table's sampled queries outlived an erasure, in the profile and in every index that was fitted to it.
With the other queries, that mean gave an erased row's vector.

**Cause.** A node learned only of deleted files. It could not tell an erasure from a compaction, so it kept its aggregates.

| Option | Verdict |
| --- | --- |
| Refit after every deletion of files | Compaction would keep all nodes refitting |
| Replace fitted indexes with flat ones at once | Every replica would be slow at the same moment |
| Refit only if the erased vector was a query | The sample would have to keep a hash of each query, which confirms a guess |
| Refit in the background as the erasure's last step (chosen) | Searches keep the old index until the new one is ready |

**Fix.** Once its files are deleted, an erasure sends the catalog revision of that stage to every node until all confirm it. A higher
revision starts a new epoch of every table's sample, which drops the queries and the profile. Profiles and fitted indexes hold a counted
reference to their epoch, so a node confirms only when no index, running scan or running optimization has one to an earlier epoch.
A later erasure does not delay an earlier one.

**Tests.** `test_erasure_waits_until_no_index_is_fitted_to_earlier_queries`, `query_data_is_removed_only_after_the_fitted_index_is_replaced`,
`cleared_query_cannot_be_computed_from_the_other_queries` and `epoch_waits_only_for_the_aggregates_of_earlier_ones`.

**Cost.** Under text queries, each erasure has every fitted segment of the cluster optimized again, and waits for that. A segment that is
optimized before its table has had 256 new queries is fitted once more afterwards. As with rows, freed memory is not overwritten.
