# Rankings with long IDs exceeded their reservation

**Found by** an independent model's tests. With `min_score`, 4 million IDs of 256 bytes among short ones took 2,190 MiB of a pool of 512 MiB, and 8.5 million panicked.

**Cause.** A search reserved the table's mean ID size, once, although the concatenation of its chunks holds two copies. A list of strings has 32-bit offsets.

**Fix.** Every large search with `min_score` uses `rank_in_steps`, also with `k`. A step reserves for the longest possible IDs, and has so few rows that these take a sixteenth of the pool.
Finished queries count with their actual size, and over 2 GiB of IDs are `INVALID_ARGUMENT`. The slices of other searches have the same row limit, and grow the reservation by their actual size on arrival.

Reserving the longest IDs for the whole life of a stream was rejected: a token with short string IDs would get a sixth of its batches.

**Tests.** `test_threshold_search_of_long_ids_stays_within_the_request_memory` and `test_threshold_search_in_steps_equals_separate_searches`.

**Cost.** With string IDs and a pool under 8 GiB, a batch has shorter slices: 258,000 rows at 2 GiB, instead of a million. The steps of a threshold search with `k` no longer overlap.
