# Filters on codes in scan order

**Problem.** When most requests brought a new date range and a list of agencies, a query on 1.5M rows cost 8,900 µs, of
which the scan was 725. The general evaluator took 1,200 to 5,200 µs for a condition, and reordering its mask into scan order up to
3,300. After a rights feed, every new filter also evaluated each patched row again, at 49 times the CPU. The target was 1.7 unfiltered queries.

## Roofline

A status, a date and an agency take 4 to 5 bytes a row as codes, so 6 to 7.5 MB for 1.5M rows. One filter alone is bound by memory:
about 400 µs at the 19 GB/s that a core read here. Filters of one pass share those loads. In a prototype, 32 together took 79 µs each
with AVX-512 and 133 with AVX2.

## Options

The first four were timed in that prototype, over 21 combinations of selectivity and correlation.

| Option | Result |
| --- | --- |
| Test each candidate row late | Up to 108 times an unfiltered query, when the filter excludes the best matches |
| Test each tile with a survivor late | Up to 10 times the best method |
| A SIMD mask first, then skip empty tiles or gather | At most 1.42 times the best method. **Built**, with the scan's existing cost model choosing when to gather |
| A minimum and maximum for each tile | Decides 0.1% of the tiles in cluster order. Only each segment has them |
| Bit-sliced codes | Not built: a range is cheap, but a list of 200 needs about 60 operations for 512 rows |
| A dictionary for each segment | Not built: 45 segments times 200 agencies are 9,000 lookups for each request |

## Design

- **Byte planes** instead of native 2- and 4-byte codes. Four small kernels then cover every width. A long code is shifted so that its first two
  bytes decide nearly all tiles. Nulls have their own bitmap, so 256 agencies still fit in a byte.
- **One dictionary for a table's column**, so a request translates its list once. Segments lease their keys, and a value is freed with
  its last lease. Otherwise an erased row's strings would stay in memory.
- **Versions share chunks of 8,192 rows.** A takedown copies one, and a filter never sees a patch. A list of exceptions would have made
  every filter pay for them.
- **Three truth values are compiled away.** Each test is false for a null, and the compiler asks of each expression when it is true or when it is false.
- **A recurring filter caches the same object** that a new one uses once. After a takedown it is evaluated again on that segment.
- **Deferred masks are gone.** They applied a dense new mask only to candidates, to avoid reordering it. A filter with a new `LIKE` now pays for that reordering.

## Results

All on a shared guest at a load average of 30 or more, where absolute times vary twofold.

One node with two scan threads, 1M rows after a feed of 70%, 900 searches a second, three runs of 3 s. This was before the clustered prefilter.

| Filters | Before: searches a second | After: searches a second | After: CPU µs a search, all threads |
| --- | --- | --- | --- |
| None | | 923 to 930 | 2,579 to 2,713 |
| Recurring | 5 to 108, as their masks never caught up | 889 to 920 | 2,669 to 2,716 |
| New | 9 (one run) | 890 to 897 | 2,391 to 2,667 |

The passes were small there, so the scan dominated. docs/design/filters.md has the ratios for full passes on clusters: at most 1.6 for text queries, and 1.4 with AVX2.
**Image queries miss the target**, at up to 2.8. Their unfiltered scan is the cheapest, and a filter presumably also lowers their threshold: they refine up to 1.8 times the rows.
How the excess divides between that and the evaluation was not measured.

After a merge of a whole column and a compaction, a new range cost 1.2 times its earlier CPU with the rows in memory, and 1.0 with a budget of 400 MiB.

## Wrong guesses

**That encoding on first use would go unnoticed.** With rows in local files it decodes every record, and after a feed it did so for rows whose values the
patch had anyway. Searches stalled for seconds. Loads now encode the likely columns, patched values are read alone, and a background task
follows the latest version. On 1M rows with a budget of 600 MiB, from 7 s after a load and a feed, the first 6 s at 400 searches a second had 368 refusals before, and
afterwards none, with a maximum of 24 ms (one run each; the three changes were not timed apart).

**That offsets would do for lists of integers.** Agency IDs of seven digits need 4-byte codes, which have no set kernel. Such lists now use the dictionary.

**That 4M row-filter pairs take 100 µs.** That holds for warm caches. On a live node they took 1.6 ms on one thread, so other threads now join from 256,000 pairs on.
