# Reads from a slow bucket

A worker sent nothing until it had downloaded all blobs of a request, 16 at a time. The assembler aborts a transfer
after 15 s of silence and repeats it whole, so a request whose downloads took longer never finished.

| Option | Result |
| --- | --- |
| At most 128 references in a request | The first fix. It only moved the limit to 1.9 s a `GET`, and missed stored blobs, because the assembler cannot know which are uncached. It remains, because it spreads downloads over requests |
| Only heartbeats | Not built. 1,024 blobs at 1 s a `GET` take 64 s, and the stream's progress timeout is 60 s |
| Only a limit on the time in which a request starts downloads | Not built. One download of over 15 s would still fail |
| Both | Chosen. A reply takes 4 s plus one download, and the blobs that were not started get a retryable error |

The first heartbeat is sent after 10 s, because a failover needs up to 8 s of silence.
`python/tests/storage/test_slow_bucket.py` has a case for each mechanism.
