# Reads of a tag copied every barred ID

**Found by** an independent model that tested the core. After a takedown of a million IDs, 100 small searches of an earlier tag grew
the coordinator by 4 GiB, and took a search node past its limit.

**Cause.** Each read copied all bars and looked all of them up at once, outside its reservation. Each page of `list_takedowns` copied them too.

**Fix.** A read looks up 4,096 IDs at a time, and stops at the first chunk with a row. The same searches then left the coordinator's peak
unchanged. `list_takedowns` keeps only two pages of bars while it selects one.

**Tests.** `test_reads_of_a_tag_take_little_memory_after_a_large_takedown`, `test_barred_row_is_found_at_a_chunk_boundary`.

**Cost.** One round trip for each 4,096 barred IDs that the version lacks and that `where` does not exclude. The error names a barred row, but not always the lowest.
