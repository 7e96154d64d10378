# All rows above a score

**Problem.** `min_score` alone returned 10 of 40 matches, because `k` defaulted to 10. Guessing a large `k` failed too: 64 queries with `k` = 1M were refused
for a result of 2,560 rows, because limits and memory follow `k`.

| Option | Verdict |
| --- | --- |
| One ranking with the greatest `k` | Admission, memory reservations and priority would all assume a million rows for each query |
| Count first, then rank | Two scans for every query, also the usual one with a few duplicates |
| Stream pages below a falling score | A header needs `row_counts`, and a refusal would come after rows were delivered |
| **Rank with `k` = 256, and again with 16,384, 131,072 and 1,000,001 for the queries that filled it** | The usual query is one ordinary search. The worst costs four scans, or more [without memory](bugs/reservations-refused-small-results.md). Filling the last `k` is the refusal, before any row |

The others were rejected by reasoning. All steps read one snapshot. Memory is reserved before each step, for the rows found so far and the most that the step can add.
It needs nothing new from search nodes, so it also works during an upgrade.

At 2M rows on an overloaded machine, a search took 6.8 ms. All rows from a score of 0.8 took 6.5 ms, and all from 0.5 took 32 ms.
