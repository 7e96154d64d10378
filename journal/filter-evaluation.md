# Evaluating filters

Most searches now use [filter codes](filter-codes.md) instead, which also replaced the deferred masks below.

**Problem.** A mask was cached by its filter's whole text, and every condition ran on every row. On 46
machines with realistic traffic, search nodes made 35,000 segment evaluations a second, 23 for each
search, although only 5% of the searches had a new filter. That took 40% of their CPU. Separately, a
filter of 8,000 `ILIKE`s kept every evaluation thread busy long after its request had timed out.

The cache was thrashing: each filter was charged 6 bits a row, so 166 of the 400 recurring ones fit, and
the others kept comparing `rights_status` with `'cleared'` on every row.

## Roofline

A comparison reads 4 bytes a row, about 0.25 ns. A search of clustered rows costs under 2 ns a row in a
shared pass. So a new filter should add a fraction of a search, and anything above 1 ns a row matters.

## What was built

These landed together and were not timed apart. On the same 46 machines, capacity rose from 1,400 to 1,850
searches a second, and filters fell to 6% of the CPU (one run each).

| Choice | Alternative, only reasoned about |
| --- | --- |
| Operands are ordered by a static cost, and each sees only undecided rows | Ordering by sampled selectivity. Cached conjuncts go first anyway, and cheap ones cost almost nothing |
| A segment keeps 32 conjuncts, each as the rows tested so far and their results | Caching only complete results. That forces a choice between testing survivors and filling the cache |
| Conjuncts are compared as bound expressions | Their text, which depends on spelling and on the schema |
| A string column with few values gets a dictionary when a filter first tests many rows | Dictionary arrays in segments, which every take would have to decode |
| One mask for each filter and segment, which moves between versions by their differing patches | Three masks, which was the 6 bits |
| An evaluation is a future that yields after 16,384 rows, and runs in slices of 5 ms | A cancellation flag. It ends an evaluation, but cannot let another overtake it |

Later slices run at low priority, the least served first. A search node does not know tokens, so this is
fair among evaluations and not among tokens. Nothing outlives its request any more: the 2 s of grace had
shown no gain (search-latency.md), and cached conjuncts keep the progress of a cancelled evaluation.

## Three wrong guesses

**That `ILIKE` on 4,000 survivors would be free.** It took 37 ms of CPU over 20 segments, because Arrow
compiles a Unicode regular expression in each call. Keeping 8,000 compiled expressions could take hundreds of MB.
An ASCII pattern now runs as `LIKE` on lowercase copies: 22 ms. What remains is mostly the range's two passes,
bitmap operations, and 11% for idle pool threads that look for work.

**That a semaphore in front of blocking threads was cheap.** A permit was held while a task and a thread woke
up. A cold cluster refused 35,000 searches in its first 10 s. Threads now take the next slice by themselves,
but that alone did not end the refusals (11,000 in a later run, which had other changes too).

**That comparing was the cost.** It was 3% of a search node's CPU. Reordering each new mask into cluster order
was 11.5%, or 2.5 times the scan that used it once. In a microbenchmark, that gather took 1.7 to 1.8 ns a row, 1.2 to 1.5 from
a table of bytes, and 0.8 with AVX-512. Instead, a new mask that selects a third of the rows or more is not
reordered: the scan ignores it and tests its candidates. That can triple the refined rows, so a cheap filter is
reordered and cached from its eighth use on. This was not timed by itself.

## Result

4M rows with captions of 50 to 500 bytes, 32 threads, medians of 100 searches in each of three runs. The guest
was shared, at a load average of 50 to 75, so CPU times are the steadier figures.

| Filter | Repeated, ms | New, ms | Repeated, CPU ms | New, CPU ms |
| --- | --- | --- | --- | --- |
| A status and a fee range | 11.1, 11.9, 9.8 | 13.8, 15.9, 18.8 | 45 to 51 | 59 to 63 |
| A 0.1% range and three `ILIKE`s | 2.0, 2.0, 1.9 | 9.4, 11.3, 10.4 | 1.5 to 1.8 | 22 |
| The same, in a quieter minute | 1.7, 1.7, 1.8 | 3.7, 3.6, 3.8 | 1.7 to 2.1 | 21 to 24 |
