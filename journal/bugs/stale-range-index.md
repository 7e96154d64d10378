# A sorted file got its IDs from a stale pandas range index

**Found.** An independent model that tested the fixes of the import sorted a feed with pyarrow. `merge` revoked ID 3
instead of ID 0. No release had this bug.

**Cause.** pandas saves a range index as its bounds, and pyarrow keeps them when it reorders rows. Our wrong guess was
that bounds with the file's row count are current.

**Fix.** No value is taken from the bounds. A range index that names the ID column, a column of the table or a declared
column is refused. Any other is omitted with a message.

**Cost.** An unsorted file with such an index is refused too, because the metadata of both is the same.

**Test.** `test_range_index_of_a_sorted_file_changes_no_row`.
