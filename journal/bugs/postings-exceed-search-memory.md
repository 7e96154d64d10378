# Postings that did not fit were rebuilt for every search

**Found by** a model's design review, and reproduced by an independent model.

**Symptom.** With 600,000 captions of 40 words on a node of 128 MiB, every `match` took 2 to 4 s, and the node stayed at 470 to 690 MiB against a bound of 410.

**Cause.** A build reserved nothing, and held a hash table of all the segment's terms. The result exceeded the budget, so it was evicted within 2 s.

**Fix.** Postings consist of blocks of rows, and a builder ends a block at 32 MiB of lists. Each block is reserved from what the budget leaves beside the memory that cannot move to files.
If one does not fit, the segment keeps the estimated size, and its filters test the values until that much is free. The builders together use an eighth of the budget, and at least 64 MiB.

| Option | Verdict |
| --- | --- |
| Postings in a local file | Fast at any size, but it needs a format, encryption, erasure and disk accounting. Not built |
| Stop one hash table at a limit | It is several times its result, so postings that fit would be refused |
| Reserve from the pool of parts | A build is shared under a lock, so the part in the overflow slot could wait for one that waits for that slot |

**Result.** After a first search of 4 s, each took 0.65 s, and the node had at most 398 MiB (debug build, busy cores). With 1 GiB, later searches still took 0.01 s.

**Test.** `test_word_search_stays_within_the_search_memory_and_builds_postings_once`.

**Cost.** A term is stored once in each block that has it. New postings no longer displace filter codes or other postings. A node below about 4 GiB builds fewer large segments at once.
