# An import dropped partition columns and pandas indexes

**Found.** An independent model that tested the operator tools partitioned a copy of an export by `rights`, and the
import ignored that column. It also joined .npy files with a frame whose IDs were a range index, and the rows were
numbered from 0.

**Cause.** Any file with an export's footer key was exempt from partitions, although pyarrow copies that key. pandas
saves a range index only as metadata.

**Fix.** Only files that pinrank wrote are exempt. IDs in a range index are refused, because
[its values cannot be trusted](stale-range-index.md).

**Tests.** `test_files_that_are_derived_from_an_export_keep_their_partitions`,
`test_ids_in_a_range_index_of_pandas_are_not_renumbered`.
