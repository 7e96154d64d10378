# One large value made reads return one row per block

An independent model that tested the fixes of reads scanned 100,000 short captions and one of 2.2 MB. It got 4,277 rows in 20 s.

A search node that refuses a take reports the size of a large row at any index. The coordinator treated that as the size of
every row and took one. The next block was sized from that small row, and so included the large row again.

The coordinator halves a refused block until it fits, and the block after a cut one is no longer than it. The scan has 14 batches.
The cost is a number of takes for each large value that is logarithmic in the length of a block.

Test: `test_rows_before_a_large_value_are_read_in_few_blocks`.
