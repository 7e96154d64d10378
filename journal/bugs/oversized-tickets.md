# The server refused its own tickets and page tokens

**Found by** an independent model that tested the interfaces. A request of 45 MiB gave a ticket of 92 MiB, and one of 56 MiB a
page token of 72 MiB. 500 vectors in 5,000 partitions were refused.

**Cause.** Both held each component as 17 digits of JSON. The limit on what tickets repeat counted one such vector for each.

**Fix.** Tickets and page tokens hold their vectors in base64, and that limit omits the vector. Over 48 MiB of components do not fit
in base64, but then the client wrote them as short decimals. So from 43 MiB each vector takes the shorter of the two forms.
If the result would still exceed 64 MiB, the first request is refused. That takes a request that is itself near the limit.

**Wrong guess.** The first fix appended the vectors in binary. It refused the first page of a search with over 48 MiB of them, and
[accepted truncated tickets](truncated-tickets.md). By its code, 0.1.0 returned that page, with a token that it then refused.

**Tests.** `test_tickets_and_page_tokens_of_a_large_search_are_accepted`, `test_search_with_over_48_mib_of_vectors_can_be_paged`.
