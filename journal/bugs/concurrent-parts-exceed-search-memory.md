# Concurrent requests took a search node to several times its memory

**Found by** two independent models' tests of the limits.

**Symptom.** With `--search-memory 512MiB` and a bound of 890 MiB, 64 searches for the top 1,000,000 took 2,470 MiB, and 48 with an `IN` list of 1 MB took
6,460 MiB. 30 batches with `group_by` took 1,665 MiB against a bound of 570. Nothing was refused.

**Cause.** The node admitted rankings by scan time alone. It parsed on any number of threads, at 130 times the text. A grouped ranking limited only its
own first scan, and a rescan that had not stalled had no limit at all.

**Fix.** Every part [reserves its memory first](../part-admission.md). A part's concurrent scans have at most 2^20 hits and half of the pool, and one rescan a fifth of that beyond its quota. At that depth the next one
omits the full groups, or the skipped rows if the groups' values are too large for a filter. A count copies 1 MiB of a column at a time instead of all of it, and a filter on a row file holds no chunk between two slices.

**Wrong guess.** With the reservations in place, the grouped batches still took 595 MiB, and 704 with a pool of half the size. The allocator keeps partly used pages of 4 MiB for
each thread, and the walks ran on about 20 blocking threads. On the evaluations' threads they took 467 MiB. The pool is small because the resident size grows by two to three times what is reserved.

**Tests.** `every_kind_of_part_waits_for_its_memory_without_delaying_another_token`, `parts_that_grow_while_they_hold_memory_all_end_within_the_bound`, and
`python/tests/search/test_request_memory.py`.

**Result.** The three cases took 547, 597 and 467 MiB in a debug build, and all requests were answered. The first two ran with a pool that was 48 MiB larger.

**Cost.** Large requests of one token take turns on a small node. A token whose waiting requests take half of the pool, or wait 30 s behind its own, gets `OVERLOADED`.
