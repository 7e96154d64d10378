# Words and list items on postings

**Problem.** `ILIKE` took 79 ms at 2M rows, 11 times a search, and gave wrong photos: "ant" found "plant", and "usti" missed "Ústí". 100 `array_has` joined by `OR`
took 1.1 s on 200,000 rows, and 1,000 `id = N` took 139 ms against 3 ms for an `IN` list. The goal was twice the time of a date filter.

## Options

The alternatives were rejected by reasoning, and have no measurements.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where are postings kept? | In a search node's memory, for each segment, built from its column on first use | In the segment file: a new format, a declaration of the text columns, and a tokenizer that could never change. tantivy: an index with its own files, document IDs and merges, for a filter that needs no scores |
| How are rows stored? | Gaps in LEB128, or a bitmap above one byte of gaps for 16 rows. All lists are in one Arrow array | A Roaring bitmap for each term: most terms have a few rows, so its allocations would dominate |
| Lists of keywords? | The same postings, built when a segment loads | The earlier dictionary codes of list items, which read every item for each new filter. They are deleted |
| Patches? | Postings describe the segment as written. The existing path tests the patched values | Updating postings on each commit |
| Which tokenizer? | `unicode-segmentation` on text folded by `unicode-normalization` (NFKD) | ICU: dictionaries for Thai and Japanese, at megabytes of data. Each such character is a word instead, so a search finds a superset |

## Folding

Removing every combining mark would merge different words: the vowel signs of Devanagari and the voicing marks of kana are not accents. So only the blocks of
diacritics and the points of Hebrew and Arabic go. Symbols become separators before NFKD, which would turn "Acme™" into "acmetm". Unicode keeps
"l'église" as one word, so the apostrophe is a separator too. A test checks that every letter of the first plane has the same words in NFD and in capitals.

## Chains

The parser merges the equality tests of one column under `OR`, and their negations under `AND`, into one set. All of them are unknown in the same rows, so the three
truth values are kept. Up to 8 tests of numbers stay apart, because they run as ranges on [filter codes](filter-codes.md), which need no dictionary.

## Results

At 2M rows on an overloaded machine, a search with two new words took 6.8 ms, one with a date range 9.1 ms, and one with `ILIKE` 451 ms. 1,000 IDs took 17 ms with `OR` and
14 ms with `IN`. [Queries](../docs/guides/queries.md#speed) has the ranges. The cost is the first use: 18 s there, because the build yields to all other work.
