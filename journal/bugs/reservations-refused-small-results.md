# Worst-case reservations refused small results

**Found by** an independent model's tests, as regressions of the fixes of [rankings](rankings-with-long-ids.md) and [orders](aggregation-replies-before-reservation.md). Neither was released.

**Symptom.** On a million rows, these got `OVERLOADED`:

- One threshold search of 20,257 rows with IDs of 36 bytes, on an idle pool of 256 MiB.
- 17 of 24 concurrent threshold batches of 1,000 vectors without matches, on a pool of 2 GiB.
- A fifth of 240 filtered orders of 50 rows without `limit`, from 24 clients.

**Cause.** Each step reserved the most that it could return: a million rows after 16,384, the longest IDs for all queries at once, and 128 bytes for each row of the table.

**Fix.** Reservations start small and grow with the result.

- A threshold search has a step of 131,072 rows. A refused step is tried with half the queries, and a single query with a lower `k`, which then grows by at least an eighth.
- With string IDs, a step has 32,768 rows or 64 queries, or four times the rows found so far, up to the earlier limit.
- The first round of a filtered order has 2 MiB, unless the matching rows were already counted.

Waiting for memory was rejected: these reads hold memory while they grow, so they could wait for each other. A search is still refused if its smallest step does not fit.

**Tests.** `test_threshold_search_fits_although_all_rows_would_not`, `test_concurrent_threshold_batches_without_matches_are_not_refused` and `test_concurrent_small_orders_without_limit_are_not_refused`.
They first wait for the history's indexing, which held 155 MB of a pool of 256 MiB for half a second, and made a draft of the first test intermittent.

**Cost.** Not timed. A query with 131,072 rows or more is ranked four times instead of three. With string IDs, a threshold batch with few matches is ranked 128 queries at a time.
A part of a filtered order runs twice if its reply exceeds its share of 2 MiB.
