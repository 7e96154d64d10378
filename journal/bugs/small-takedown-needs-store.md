# A small takedown needed the store, and delayed the others

**Found by** an independent model's test of recorded histories.

**Symptom.** With a worker or the bucket down, a takedown of 1,000 IDs of 68 bytes never committed. One ID behind it took 9 s, or
39 s with S3. Of 16 concurrent takedowns of 1,000 integers, 8 took 10 s.

**Cause.** A write was small by its number of IDs, but its log entry and its record became files above 64 KiB. A group's size
counted only row positions. And the queue's only task waited for every upload.

**Fix.** Groups count IDs, reasons and values. One with a small write stores both payloads in the catalog. A group whose upload
delays a small write leaves the queue. See [the decision](../takedowns-without-uploads.md).

**Test.** `python/tests/takedowns/test_takedowns_in_outages.py`.

**Cost.** A small takedown of long IDs takes up to 570 KiB of the catalog until it is indexed, and half of that while it is
retained, instead of two files. A large write can repeat an upload that takes over 0.5 s.
