# Shards in a shell's order got other rows' vectors

**Found.** An independent model that tested export, import and upgrades ran `import t img_emb metadata/*.parquet` on 12
shards of equal length. 1,000 of 1,200 rows got another row's vector.

**Cause.** The order was checked only if an argument ended with `.npy`, and only among the arguments. Names that also
differ in a hash were never sorted by number.

**Fix.** The first pass checks the expanded lists of matrices and of joined files. Shards with IDs may have any order if
each meets the matrix of its own number. Two sides that span the same numbers with different gaps are refused.

**Tests.** The first five of `python/tests/imports/test_import_paths.py`.

Sorting the arguments was rejected: it would silently override an order that the user chose.

**Superseded.** [Pairing by name or manifest](../npy-joins.md) replaced this fix and its tests.
