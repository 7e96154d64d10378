# One HTTP page exhausted a coordinator

**Found by** an independent model that tested the interfaces. A page of 100,000 rows with 600 boolean columns took a node
past 4 GiB.

**Cause.** A page reserved 8 times its size in Arrow. JSON repeats each name in each row, and was 290 times as large.

**Fix.** A page keeps its rows in Arrow, and encodes about 2 MiB of JSON at a time while it is sent. It reserves the rows and
the largest slice before its status is sent. The estimate follows the names of nested fields too. A limit on the JSON, or
reserving all of it, would refuse pages within the documented limits.

**Test.** `test_page_whose_json_exceeds_the_budget_is_sent_in_little_memory`.

**Cost.** A page of several slices has no `content-length`.
