# A node that lost only large packets kept its duties

**Found by:** An independent model's test, which dropped the packets over 1,400 bytes on one node's link, as a wrong MTU does.

**Symptom:** The node stayed healthy and kept its duties. Upserts took 59 s, an erasure had not finished after 120 s, and `status` advised a restore of a readable table.
With all packets dropped, nothing waited.

**Cause:** Every probe fitted in one small packet, and the success of an empty write cleared the error of a real one.

**Fix:** Probes of the store and of nodes carry 2,500 bytes each way, and the write probe has 10,000.

| Option for the store | Verdict |
| --- | --- |
| Count the timeouts of real transfers | The first comes after 30 s, and an idle node would regain its duties |
| A larger probe object | Existing stores lack it, and it tests only the replies |
| **A padded `response-content-disposition`, which S3 repeats in a header** | Chosen. One read tests both directions. Any outcome other than a success or a timeout falls back to the plain read, so a server that refuses it loses nothing. Tested with MinIO only |

A link's probe also passed if any other call got a reply meanwhile. Replies that were already in flight would hide the stalled connection, so only those in the second half of the wait count.

**Test:** `test_duties_leave_a_node_that_loses_large_packets_of_the_store` for each direction, and `..._of_a_worker`. All three fail without the fix. Duties move after about 10 s.

**Cost:** 5 kB for each probe, or about 18 kB/s on a coordinator, and one more connection to the store. A node that loses large packets now stalls its connection for small calls too, so its peers avoid it.

**Not covered:** Two different sizes of jumbo frames, until a write has failed. Proxies allow about 4 KiB of headers.
