# The server refused its own tickets and page tokens

**Found by** an independent model that tested the interfaces. A request of 45 MiB gave a ticket of 92 MiB, and one of 56 MiB a
page token of 72 MiB. 500 vectors in 5,000 partitions were refused.

**Cause.** Both held each component as 17 digits of JSON. The limit on what tickets repeat counted one such vector for each.

**Fix.** Tickets and page tokens hold their vectors in binary, and that limit omits the vector. If the result would still exceed
64 MiB, which takes over 48 MiB of `float32` components, the first request is refused.

**Test.** `test_tickets_and_page_tokens_of_a_large_search_are_accepted`.
