# Pairing .npy files with their rows

## Problem

A matrix has no IDs, so only file names say which rows its vectors belong to. Release 0.2.0 paired the two sides by order, and
then looked in the names for signs of a missing shard: counters, row offsets, dates, words, partition keys. That took 753 lines
and 16 fixes ([the first](bugs/shard-order.md), [a later one](bugs/shard-formats-hide-gap.md)), and fixes for wrong vectors
alternated with fixes for [refused complete inputs](bugs/complete-shards-refused.md). Two expected failures remained.

The guess could not be finished. `emb_{1,2,3}` beside `meta_{0,1,2}` is both a complete input whose writers count differently and
one that lacks two shards. The bytes are equal, so a reader must either refuse it or be told.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Narrow the guess again | The case above has no evidence to find |
| Always require a manifest | `img_emb_7.npy` beside `metadata_7.parquet` is the commonest layout, and has one reading |
| Remove the words that all names of a side share, and pair by the rest | It would pair `news_emb.npy` with `news.parquet`, but also 2024's months with 2025's |
| Pair by the last part of the path alone | It ignores directories that disagree: `2024/a.npy` with `2025/a.parquet` |
| One file on each side, equal stems, equal numbers, or else a manifest | Chosen |

## Decisions

**Order never pairs files.** So the sorting heuristics for hashes and hexadecimal names went too, with the refusal of a shell's
order. Files have an order only if their names differ in exactly one number: that of `1_2` and `2_1` depends on which is the month.

**All numbers of a name count.** The first design allowed one integer in a name. Comparing the whole list costs nothing, and also
pairs `emb-00001-of-00003` and dates. The price is that `clip_l14_0.npy` beside `meta_0.parquet` needs a manifest.

**A manifest's line is a group, not a pair.** One form then covers one matrix for many files, many for one, and partition
trees, and `paste -d,` writes the simple case. It is given beside the paths instead of replacing them, so that a file which it omits is
an error. My first version keyed the groups by the CSV library's line number, which after CRLF is the previous line's. Two lines became
one group, and swapped files passed the check of row counts. The test of wrong manifests found it; the property test did not, because its manifests are right.

**Generated IDs.** `emb_{0,1,3}.npy` alone gave shard 3 the IDs of shard 2. Numbers must count files or rows without a gap.

## What remains an assumption

Files with equal names hold the same rows in the same order, and so do the only two files of an input. Directories that all files of a side share
are ignored, because `vectors/` and `rows/` must be. For generated IDs, no name shows a missing last file, or a missing file 0.

## Cost

Layouts that 0.2.0 joined and that need a manifest: counting from 0 beside counting from 1, indexes beside dates or words,
`news_emb.npy` beside `news.parquet`, partition trees, and sides that divide their rows differently.

## Tests

`python/tests/imports/test_import_shards.py`. Its property test draws names, row counts, missing shards and the order of arguments. An input must be joined
rightly or refused, and a complete one that is refused must load with a manifest. Release 0.2.0 stores wrong vectors for 12 of its 60 seeds.
