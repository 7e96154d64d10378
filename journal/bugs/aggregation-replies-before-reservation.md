# Replies of orders and counts arrived before their reservation

**Found by** an independent model's tests. 16 ordered scans with keys of 20 kB, on 6 search nodes, took 1,480 MiB of a pool of 256 MiB, and were all refused.
A count of 34 MiB of values, and an order of short values beside long ones, were refused as over 64 MiB.

**Cause.** The coordinator reserved eight times the sum of the replies, after they had arrived. The limit counted padded sort keys, and applied to intermediate candidates too.

**Fix.** From format level 3, a part has `max_reply_bytes`, which is reserved first. A node sends only the size of a larger summary, and those parts are repeated in rounds of a sixteenth of the pool.
Each reply is merged and freed in turn, and the merge's memory is returned before the rows are streamed.

The limit subtracts the most padding that two strings can have. An intermediate order is cut after the row that exceeds the limit. That needs no flag: a result that needs a dropped row
also has all rows before it, and so exceeds the limit itself. A coordinator of 0.3.0 refuses such a result by its own stricter check.

Reserving 64 MiB for each node beforehand was rejected, because it would refuse small counts.

**Tests.** `test_ordered_scan_needs_no_more_memory_on_more_search_nodes`, `test_count_of_values_below_the_byte_limit_is_returned` and `test_byte_limit_of_an_order_applies_only_to_its_result`.

**Cost.** A part runs twice if its count exceeds its share of 2 MiB, about 80,000 short values on one node, or if the keys of its order exceed 128 bytes a row and 64 KiB in all.
