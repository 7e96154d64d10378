# Concurrent asyncio searches ran out of descriptors

**Found by:** An independent model that tested inputs and limits.

**Symptom:** Of 2,000 concurrent searches, 1,045 failed with "Too many open files" under a limit of 1,024.

**Cause:** Each waiting call had its own socket pair.

**Fix:** The calls of one event loop share a queue of completions and one socket pair, which closes with the loop.

**Tests:** `test_asynchronous_searches_share_their_descriptors`.

**Cost:** None.
