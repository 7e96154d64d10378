# Hashing a small input took hundreds of megabytes

**Found by** an independent model that tested the write path's fixes. No release had it.

**Symptom.** A refused input of 25 MB, with long lists of booleans, took 913 MB of a node's memory.

**Cause.** The hash that [recognizes a corrected write](corrected-write-is-refused.md) was limited by the input's bytes, but takes 8 bytes for each boolean or null.

**Fix.** Input is not hashed if one column of a batch needs over 4 million hashes.

**Tests.** `test_long_lists_of_booleans_are_refused_in_little_memory`.

**Cost.** After a change of the columns, the correction of such input needs a new request ID.
